# One partition without a permission failed every statement on its table

Found by a model that did not write the code, on HDFS beside Spark.

- **Symptom:** With one partition directory of another user in mode 700, reads and writes of other partitions and `SHOW PARTITIONS` failed with `PERMISSION_DENIED`.
- **Cause:** `TableSample` lists partitions for estimates, and let the error through.
- **Fix:** The sample of a known table counts such a partition as not sampled. A scan or an overwrite lists it itself, and fails. Inference of a new table or a path still fails, as in Spark, since its columns depend on the files.
- **Test:** `HdfsRestrictionsTest.partitionWithoutPermissionFailsOnlyItsReaders`.
- **Cost:** The estimates lack that partition.
