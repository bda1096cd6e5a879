# An INSERT with a column list swapped struct fields

Found by a model that did not write the code (ulake-6).

- **Symptom:** `INSERT INTO t (point) SELECT named_struct('y', 1, 'x', 2)` into `STRUCT<x, y>` stored `{2, 1}`, and Spark stores `{1, 2}`.
- **Cause:** A column list was treated like `BY NAME`. Spark first renames the fields of structs by position, except inside arrays and maps.
- **Fix:** The same renaming precedes the match by name.
- **Test:** `TableDefinitionTest.columnListMatchesStructFieldsByPositionOutsideArraysAndMaps`.
- **Cost:** Such an `INSERT` stores other values than before; `BY NAME` keeps the old ones.
