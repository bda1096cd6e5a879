# Commits deleted a pinned metadata file

Found by a model that did not write the code (iceberg-25).

- **Symptom:** With `delete-after-commit`, a reader failed after a coordinator's restart.
- **Cause:** The library deletes old metadata files whoever uses them.
- **Fix:** Willow deletes them itself, except those in a catalog record or a running job's snapshot.
- **Test:** `IcebergTest#readerKeepsItsMetadataAndDataFilesThroughARename`.
- **Cost:** A spared file stays until orphan removal.
