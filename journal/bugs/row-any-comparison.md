# Rows were compared column by column under ANY and ALL

Found by a model that did not write the code (optimizer-11).

- **Symptom:** `(a, b) >= ALL (query)` kept a row that is not the greatest.
- **Cause:** The binder built a conjunction, which is right only for equality.
- **Fix:** Other operators compare structs, as they do without a subquery.
- **Test:** `QueryRewriteTest.rowsCompareAsAWholeUnderAnyAndAll`.
- **Cost:** None.
