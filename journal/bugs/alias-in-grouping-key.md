# An alias changed a GROUP BY expression that was bound again

Found by a model that did not write the code (optimizer-20).

- **Symptom:** `max(ts) AS ts` beside `GROUP BY window(ts, ...)` doubled the groups. Other forms divided twice or failed.
- **Cause:** After the aggregation, the name of a removed column resolved to the alias.
- **Fix:** The binder remembers each key's value, and recognizes keys with time windows and inside lambdas.
- **Test:** `SparkCompatibilityTest`, section "A grouping key replaces only the expression that is written like it" of `spark-jobs.txt`.
- **Cost:** None.
