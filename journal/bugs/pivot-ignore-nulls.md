# PIVOT dropped IGNORE NULLS

Found by a model that did not write the code (optimizer-5).

- **Symptom:** `PIVOT (last(amount, true) ...)` gave NULL instead of 40.
- **Cause:** The pivot's condition replaced the measure's filter, which held the test for NULL.
- **Fix:** The two conditions are combined.
- **Test:** `SparkCompatibilityTest`, section "Order-dependent calls agree on their rows" of `spark-jobs.txt`.
- **Cost:** None.
