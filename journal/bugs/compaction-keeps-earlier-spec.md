# A compaction left files in an earlier partition spec

Found by a model that did not write the code (dsql-3, dsql-4).

- **Symptom:** After a change of the partition fields and `rewrite_data_files` with `rewrite-all`, a dynamic overwrite kept the old rows of its partitions, and a static one could fail.
  Since [the dynamic mode applies to constant partitions](empty-dynamic-overwrite.md), their overwrites kept the rows too.
- **Cause:** A dynamic overwrite replaces only files of the current spec. The compaction ignored `options`, and selected only files with deletes and small files that share a partition.
- **Fix:** `EarlierSpecSelector` also selects the files of earlier specs: all of them with `rewrite-all`, and otherwise the small ones by Spark's thresholds.
- **Rejected:** Selecting them always would make a routine call rewrite a table's whole history. Deleting them in the overwrite would delete rows that Spark 4.1.2 keeps.
- **Test:** In `IcebergTest`: `overwriteReplacesRowsThatACompactionMovedFromAnEarlierPartitionSpec`, `compactionMovesFilesFromAnEarlierPartitionSpecIfThereAreEnough`.
- **Cost:** The compaction rewrites these files once.
- **Regression of the fix:** It [moved other files than Spark](compaction-moves-other-files.md).
