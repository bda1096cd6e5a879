# uuid() before a sliding window() repeated its values

Found by a model that did not write the code (optimizer-13).

- **Symptom:** 2,400 distinct values in 4,800 rows.
- **Cause:** Time windows add rows, but were bound in their written order.
- **Fix:** They are bound before the other items.
- **Test:** `SparkCompatibilityTest`, section "Random values and windows see the rows of their own select list" of `spark-jobs.txt`.
- **Cost:** None.
