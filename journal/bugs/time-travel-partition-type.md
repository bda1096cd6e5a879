# Time travel failed after a partition column's type was replaced

Found by a model that did not write the code (iceberg-26).

- **Symptom:** The query ended with a `ClassCastException`.
- **Cause:** Manifests were read with specs bound to the current schema.
- **Fix:** They are bound to the snapshot's.
- **Test:** `IcebergTest#readsASnapshotWhosePartitionColumnHadAnotherType`.
- **Cost:** None.
