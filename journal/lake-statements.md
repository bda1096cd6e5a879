# The statements of real lake jobs

## Text files

All 60 `INSERT OVERWRITE DIRECTORY` statements in Wikimedia's `analytics-refinery` write CSV or text, and Willow wrote only Parquet. The earlier
check of those jobs had stopped at the first missing table, before the format was looked at.

| Option | Verdict |
|---|---|
| One `to_csv` expression per row | Vectorized, but it has only the default quoting, and the other options are univocity's behavior |
| Format typed values in the writer | Repeats the engine's casts, date patterns and JSON on the heap |
| **The plan converts values to text, and the writer quotes and compresses** | Chosen. CSV uses Spark's library |

Many of the jobs archive the one file that `COALESCE(1)` gives them, so that hint is no longer ignored for directories. It becomes a sort
in one task, which the scheduler does not slice. A reader of text would take the commit's marker for a row, so its name ends in `.gz`.

## Other statements

`lake.check_statements` runs model-written scripts in Willow and in Spark 4.1.2 with Iceberg and Hive. With the text writer, 33 of 74
differed. Column positions, partition fields, tags, `SET LOCATION`, `REPLACE WHERE`, metadata tables, and procedures with their arguments
were built for that. These are still refused, which their scripts expect:

| Statement | Why |
|---|---|
| `DROP PARTITION` of a directory table | Spark keeps the files and hides them until an insert or a repair. Willow has no list of partitions |
| `INSERT OVERWRITE ... IF NOT EXISTS`, `MERGE WITH SCHEMA EVOLUTION`, `DESCRIBE` of a column, `compute_table_stats`, the columns `_file` and `_partition` | Not built |

Two further scripts expect a difference. Spark ignores `NULL DEFINED AS`, and reads the NULL partition of a Hive text table
as `__HIVE_DEFAULT_PARTITION__`; Willow follows the declaration, and reads NULL.
