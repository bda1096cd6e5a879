# An added column returned the values of another column

Found by a model that did not write the code (history-15, ordering-19).

- **Symptom:** `score` had the values of `score_1_0`.
- **Cause:** Its name in the files was its own name, the version and an index, which a user can choose too.
- **Fix:** The name has a digest of the version and the schema. A search for an unused name would miss dropped columns.
- **Test:** `TableDefinitionTest.addedColumnDoesNotReadAColumnWithANumberedName`.
- **Cost:** None. Columns that were added earlier keep their names.
