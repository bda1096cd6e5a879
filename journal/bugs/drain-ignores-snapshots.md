# A drain ignored the files that only a running job's snapshot retained

Found by a model that did not write the code, by reading.

- **Symptom:** A job copied a table that was then dropped. The only copies were on a disk that was out of use, and its worker was reported as drained.
- **Cause:** The fix for [a drain that waited for a reader](drained-with-failed-disk.md) counted only the files of existing tables.
- **Fix:** All referenced files count. `cluster drain` and `cluster status` say why the drain waits, and how to give the files up.
- **Test:** `DiskFaultTest.workerIsNotDrainedWhileAFailedDiskHoldsTheSnapshotOfARunningJob`
- **Cost:** If the files are lost for good, the operator must also cancel their readers.
