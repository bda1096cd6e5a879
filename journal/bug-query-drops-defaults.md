# CREATE TABLE AS drops the defaults of the columns that it copies

Found by a model that did not write the code (wsql-8).

- **Status:** open
- **Symptom:** After `CREATE TABLE t AS SELECT * FROM d`, an insert that omits a column stores NULL. Spark's Parquet table stores the default of `d`.
- **Cause:** A query passes on only the declared length of a column.
- **Attempts:** None.
- **Test:** `ScriptTest.tableFromAQueryInheritsColumnDefaults`, expected to fail.
