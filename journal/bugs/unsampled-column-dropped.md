# A column that only unsampled Parquet files had was dropped

Found by reading (K22), and reproduced by a model that did not write the code.

**Symptom.** `SELECT *` over 5,000 files omitted a column of one of them, even with `mergeSchema=true`.

**Cause.** Inference reads at most 1,024 footers, and each job 32 more.

**Fix.** `mergeSchema=true` and `sample=all` read every footer. Otherwise a scan of all columns of an attached table fails at such a file, as it does
for a new JSON key. A table of SQL without `mergeSchema` keeps its columns, as in Spark, which reads one footer.

**Not chosen.** Reading every footer in each `attach`, which would take a request for each of a million files.

**Test.** `DirectoryTableTest.columnOfAnUnsampledFileIsReadOrFailsTheQuery`.

**Cost.** Such a scan reads the footers of its files on the coordinator. A query that lists every column counts as `SELECT *`.
