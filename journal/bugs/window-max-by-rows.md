# Two max_by calls over one window chose different rows

Found by a model that did not write the code (optimizer-28).

- **Symptom:** The values came from two rows in 1,000 of 1,000 rows.
- **Cause:** Each call broke ties by its own value.
- **Fix:** In a select list with several such calls, a row number precedes each value.
- **Test:** `SparkCompatibilityTest`, section "Order-dependent calls agree on their rows" of `spark-jobs.txt`.
- **Cost:** A second window operator in those queries.
