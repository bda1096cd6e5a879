# A renamed CSV header emptied a table

Found by a model that did not write the code (files-24).

- **Symptom:** Under `DROPMALFORMED`, no row remained.
- **Cause:** The new name became a column, although SQL's CSV is matched by position.
- **Fix:** Schema evolution matches by position too.
- **Test:** `DirectoryTableTest.renamedCsvHeaderAddsNoColumn`.
- **Cost:** None.
