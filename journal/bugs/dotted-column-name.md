# A struct field returned the values of a column with a dot in its name

Found by a model that did not write the code (ordering-19).

- **Symptom:** `account.id` read the dropped column `` `account.id` ``.
- **Cause:** Paths in files were joined with dots.
- **Fix:** `FieldMapping` joins them with NUL.
- **Test:** `TableDefinitionTest.structFieldDoesNotReadADroppedColumnWithADotInItsName`.
- **Cost:** None.
