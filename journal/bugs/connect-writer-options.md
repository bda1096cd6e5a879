# A DataFrame writer deleted more than was asked

Found by a model that did not write the code (connect-1, connect-2, connect-13, followup-8, N26).

- Symptom: A nightly `saveAsTable` with a path in dynamic mode deleted all earlier partitions. An Iceberg write to a `branch` overwrote the main branch, and `overwrite-mode` was ignored. A dynamic overwrite of a path with `store=7` deleted `store=007`, and kept the `hour=` directories of a replaced day. An appending `saveAsTable` ignored another path, format or partitioning.
- Cause: `Writes` took the options that it knew and dropped the rest, and made every overwriting `saveAsTable` a replacement. A path was overwritten like a table, whose directory names are values of declared types.
- Fix: `DataSourceOptions` refuses the options that change rows and are not implemented. `WriteResolver` compares the writer with its table before the job is logged, and logs an ordinary overwrite of all rows or of the written partitions, so a driver of either release plans the same write. The rules come from 57 writes on Spark 4.1.2 with Iceberg 1.12. A path's partitions are replaced by name.
- Also fixed: A table's property `partitionOverwriteMode=static` made `overwritePartitions()` delete all partitions. A table's reader dropped every option beside a version.
- Rejected: Refusing unknown options, which Spark ignores and programs carry over from other formats. Writing the path and then redefining the table, as Spark does: two jobs, and readers between them see a wrong schema.
- Cost: A write that names a path, format, partition columns or mode for an existing table first describes it, in two small queries. A dynamic `saveAsTable` that would change the table's columns is refused.
- Test: `test_options.py`, with the documented options of the readers and writers.

## Regressions of this fix

Found by a model that did not write the code (v-connect-1, 6 and 8), before any release had them.

| Symptom | Cause | Fix |
|---|---|---|
| A dynamic overwrite of a path wrote `DAY=1` beside `day=1`, and kept the old rows | Directories were matched by their exact names | The case of a column is ignored, and a value is still compared as text. That costs a listing of each parent directory |
| An append was refused for a `//` in its path, or for `format("parquet")` on an Iceberg table | The comparison was stricter than Spark's | Both are accepted |
| A dynamic `saveAsTable` to a metastore table failed with an error about `ALTER TABLE` | The metastore connector does not change the stored mode | It is still refused, and the error names the cause. Skipping the change would let a later `insertInto` delete partitions that Spark keeps. This message has no test |

- Test: `OverwriteTest` in `test_options.py`.
