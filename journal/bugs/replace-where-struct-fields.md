# REPLACE WHERE assigned struct fields by name

Found by a model that did not write the code (ordering-11).

- **Symptom:** `a = 8, b = 7` instead of `a = 7, b = 8`.
- **Cause:** It is planned as a `MERGE`, whose assignments match names.
- **Fix:** Its assignments match positions.
- **Test:** `RowChangeTest.replaceWhereAssignsStructFieldsByPosition`.
- **Cost:** None.
