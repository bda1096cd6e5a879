# ADD COLUMNS shifted the fields of a CSV table

Found by a model that did not write the code (one case of files-19).

- **Symptom:** A column had its neighbor's values if the files also held the partition column.
- **Cause:** The partition column moved to the end, but kept a field.
- **Fix:** Such a table keeps its order.
- **Test:** `DirectoryTableTest.addedColumnKeepsThePositionsOfCsvFields`.
- **Cost:** None.
