# A backup stalled after one of its files had failed for good

- **Symptom:** A backup to a path that a worker did not allow stayed at `0 of 303 files`. With a single file it failed at once, with the reason.
- **Cause:** `Gatherers.mapConcurrent` interrupts its other threads after a failure, and waits for them. Each took its closed connection for a transient error, and the interrupt also ended its pause, so they spun until the stall timeout of 10 minutes.
  Any permanent failure did this, such as a full location.
- **Fix:** An interrupted transfer ends.
- **Test:** `BackupLocationTest.backupOfManyFilesFailsAtOnceIfAWorkerDoesNotAllowItsLocation`.
- **Cost:** None.
