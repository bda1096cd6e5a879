# (SELECT uuid()) had one value for all rows

Found by a model that did not write the code (optimizer-17).

- **Symptom:** 1 distinct value in 6 rows.
- **Cause:** The subquery's one row was joined. Spark inlines it.
- **Fix:** A subquery that is only an expression with a random value is bound in the outer query.
- **Test:** `SparkCompatibilityTest`, section "A subquery without FROM has a random value for each outer row" of `spark-jobs.txt`.
- **Cost:** None.
