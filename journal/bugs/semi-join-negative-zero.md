# A semi join saw -0.0 as 0.0

Found by a model that did not write the code (execution-9).

- **Symptom:** `EXISTS` with a condition on the text of a double gave 0 of 3 rows.
- **Cause:** A partial `DISTINCT` of the right input normalized the value.
- **Fix:** It is omitted if the residual condition reads floating-point values of that input.
- **Test:** `SparkCompatibilityTest`, section "The condition of a semi join tells -0.0 from 0.0" of `spark-jobs.txt`.
- **Cost:** Such joins keep their duplicates.
