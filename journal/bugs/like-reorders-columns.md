# CREATE TABLE LIKE reordered the columns of an Iceberg table

Found by a model that did not write the code (vlake-7).

- **Symptom:** `INSERT INTO copy SELECT * FROM original` stored values in other columns.
- **Cause:** Outside Iceberg, partition columns come last.
- **Fix:** The statement is refused if it would reorder. Keeping the order would silently swap the values of scripts that rely on the former one.
- **Test:** `DirectoryTableTest#createLikeDoesNotReorderColumns`.
- **Cost:** Such a statement needs `USING iceberg` or a column list.
