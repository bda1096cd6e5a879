# A full list of finished jobs prevented a restart with a small heap

Found by a model that did not write the code.

- **Symptom:** Coordinators with a heap of 192 MB ran with 145,000 finished jobs in 49 MB, but each ended with `OutOfMemoryError` in its next start.
- **Cause:** Finished jobs and runs are compressed in the running state, but a snapshot decoded all of them before the restore compressed any.
- **Fix:** The decoder hands the lists of jobs and runs to `SnapshotCompactor`, which compresses the finished ones as they arrive. The restore adds them compressed. No stored format has changed.
- **Test:** `StateScaleTest.finishedJobsAreRestoredInTheHeapThatTheyTook`. For 20,000 jobs that took 3.1 MB, the decoded snapshot and the restored state took 41 MB, and now take 3.9 MB.
- **Rejected:** A limit on finished jobs by the heap: replicas must expire the same runs.
- **Cost:** A restore compresses each finished job twice, since the decoder does not know which jobs expire together.
