# CREATE TABLE AS dropped the defaults of the columns that it copies

Found by a model that did not write the code (wsql-8).

- **Symptom:** After `CREATE TABLE t AS SELECT * FROM d`, an insert that omitted a column stored NULL. Spark's Parquet table stores the default of `d`.
- **Cause:** A query passed on only the declared length of a column.
- **Fix:** `ColumnAllocator` also records defaults. As in Spark, they pass through aliases, joins, grouping keys, views and the first input of a
  set operation, but through no expression, and not into an Iceberg table.
- **Regression of the fix (bsql-3, blake-3):** A JSON copy was unreadable, so an inherited default now serves only inserts. A cast of the column in
  another select item also removed its default (bsql-6).
- **Test:** `ScriptTest.tableFromAQueryInheritsColumnDefaults`.
