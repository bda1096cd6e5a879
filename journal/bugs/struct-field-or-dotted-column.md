# A scan confused the struct field `u.id` with a column of that name

Found by a model that did not write the code (files-18).

- **Symptom:** Either returned the other's values.
- **Cause:** `FieldPusher` named a struct field by its path with dots, which is also a valid column name.
- **Fix:** The path is joined with NUL from the optimizer to the reader, and is printed with dots.
- **Test:** `DirectoryTableTest.structFieldIsNotConfusedWithADottedColumn`.
- **Cost:** None.
