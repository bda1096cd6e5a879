# A window in MERGE counted the unmatched rows of the affected files

Found by a model that did not write the code (leads-16).

- **Symptom:** `SET v = count(*) OVER ()` gave 10 for one matched row.
- **Cause:** Assignments are evaluated over all rows of the rewritten files.
- **Fix:** Windows over the target are refused, as in Spark.
- **Test:** `RowChangeTest.windowOverTheTargetIsRefused`.
- **Cost:** Such a statement must compute the window in its source.
