# After a failover, a job read a later snapshot of a REST catalog's table

Found by a model that did not write the code (leads-5).

- **Symptom:** Spark overwrote an input and the coordinator was killed. The job committed a result of the new rows.
- **Cause:** The log pinned only the tables of Willow's catalog.
- **Fix:** The driver logs the version of each outside table before its first layout (`SetExternalUse`). A later driver reads that metadata
  file. If the catalog has deleted it, the driver takes the same snapshot from the current metadata, or fails with `FILE_CHANGED`.
- **Test:** `IcebergCommitTest#jobKeepsItsInputSnapshotAcrossAFailover`, `#rowChangeIsCommittedOnceAcrossAFailover`.
- **Cost:** A command and a field in stored format 7, and one log command per job. A job whose snapshot another engine expires now fails after a failover too.
