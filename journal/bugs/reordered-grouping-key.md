# A key of grouping sets was not recognized with reordered operands

Found by a model that did not write the code, in a test of the fix for equal grouping keys.

- **Symptom:** `id IN (1, 2)` kept its value in the subtotals of `ROLLUP (id, id IN (2, 1))`, where Spark has NULL.
- **Cause:** Keys were compared as written.
- **Fix:** `CanonicalForm` orders commutative operands, `IN` lists and comparisons as Spark does, before keys are compared.
- **Test:** `QueryRewriteTest.equivalentGroupingKeyIsNullInSubtotals`, and two cases in `spark-function-queries.txt`.
- **Cost:** None.
