# A dynamic overwrite without rows deleted rows

Found by a model that did not write the code (iceberg-5).

- **Symptom:** With a constant for every partition column, or without partitions, Iceberg rows were deleted that Spark keeps.
- **Cause:** Such an overwrite was always static.
- **Fix:** For Iceberg tables the dynamic mode applies to it too.
- **Regression of the fix (dsql-5):** The table property alone, which Spark ignores, made an overwrite without rows keep a constant partition. Now only the setting does
  (`overwriteOfAConstantPartitionIsStaticDespiteTheProperty`). Another is [the files of earlier partition specs](compaction-keeps-earlier-spec.md).
- **Test:** `IcebergTest#dynamicOverwriteWithoutRowsChangesNothing`.
- **Cost:** None.
