# rollback_to_timestamp restored another snapshot than Spark

Found by a model that did not write the code (iceberg-15).

- **Symptom:** It kept the snapshot that it should undo.
- **Cause:** The time was resolved as for time travel.
- **Fix:** It selects the latest ancestor that is strictly older.
- **Test:** `IcebergTest#rollbackToTheTimeOfASnapshotUndoesIt`.
- **Cost:** None.
