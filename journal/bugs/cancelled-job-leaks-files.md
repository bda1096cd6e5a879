# A job that was cancelled during a failover left its files

Found by a model that did not write the code (leads-13).

- **Symptom:** 205 MB per job stayed in `.willow/staged` or in an Iceberg table's data directory.
- **Cause:** Only a driver that had planned the job knew its output directory.
- **Fix:** The directory is in the log (`SetExternalUse`). Every coordinator deletes it 10 s after the job ends with a known outcome
  and without a commit. That also removes files that the attempts finished after the driver's own deletion.
- **Test:** `IcebergCommitTest#jobThatEndsBeforeItIsPlannedAgainLeavesNoFiles`.
- **Cost:** A few requests per failed job and coordinator, again when a restart replays the entry.
