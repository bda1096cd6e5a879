# One job's task outputs exhausted a worker's heap

Found by a model that did not write the code (memory-14, K30).

- Symptom: Ten scans of 16,000 files ended a 256 MB worker after 100,000 tasks.
- Cause: Each output keeps about 400 bytes until its job ends, and the limit of 20,000 tasks applied to each stage.
- Fix: `StageSizing.withJobScanBytes` enlarges scan tasks, even beyond `coordinator.max-task-bytes`, until a job's outputs fit a quarter of the heaps. The stages that read shuffles share half as many outputs. Jobs of raised priority, which skipped the limit across jobs, wait at four times that limit.
- Cost: Larger tasks above about 25,000 per 256 MB worker, or 12,500 that read shuffles.
- Test: `StageSizingTest.scansOfOneJobHaveNoMoreOutputsThanASmallWorkersHeapHolds`, `shufflesOfOneJobHaveNoMoreOutputsThanASmallWorkersHeapHolds`; `ClusterSimulationTest.jobsOfRaisedPriorityWaitWhileTaskOutputsFillTheHeaps`.
