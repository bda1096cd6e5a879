# A dynamic overwrite kept a failed writer's readers from being skipped

Found by a model that did not write the code (vcore-3).

- **Symptom:** A report committed without the rows of a cancelled job, if another run's dynamic overwrite of other partitions was queued between them.
- **Cause:** Every `INSERT OVERWRITE` counted as a rerun that replaces all rows in its scope.
- **Fix:** At submission, `OverwriteModes` sets `Locks.keepsRows` unless the mode is static or every partition column has a constant. Logged jobs keep their flag, so replay is unchanged.
- **Test:** `RunControlTest.dynamicOverwriteDoesNotMakeUpForACancelledWriter`.
- **Cost:** The reader is also skipped if the overwrite would have written the lost partitions, or is static only by the cluster's default. Cancel a run before submitting its rerun, or retry the rerun.
