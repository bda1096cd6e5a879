# A job that never started has no lineage event

Found by a model that did not write the code.

- **Symptom:** A receiver got no event for a job that was skipped, or that failed at submission, although it had an output.
- **Cause:** `LineageEmitter.addJob` ignored a job without a start time.
- **Fix:** Such a job has `START` and then `FAIL` or `ABORT`, both at the time of its end.
- **Test:** `MonitoringTest.jobThatNeverStartedHasEvents`.
- **Cost:** A cancelled run has two events for each queued job, which count toward the queue's limit of 65,536 jobs.
