# A column was NULL in subtotals if its alias preceded ROLLUP

Found by a model that did not write the code (xplan-2).

- **Symptom:** `SELECT k a, k ... GROUP BY a, ROLLUP (k, s)` gave NULL for `k`.
- **Cause:** The fix for [keys of equal value](equal-grouping-keys.md) made every alias a key of its own. Spark does so only inside
  grouping sets.
- **Fix:** An alias outside them stands for its expression.
- **Test:** `SparkCompatibilityTest`, section "An alias outside the grouping sets stands for its expression" of `spark-jobs.txt`.
- **Cost:** None.
