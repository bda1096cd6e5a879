# RANGE INTERVAL frames differed from Spark's at the end of a month

Found by a model that did not write the code (optimizer-15).

- **Symptom:** Frame sizes totalled 2,862,060 instead of 2,856,948.
- **Cause:** A bound moved backward where the boundary is not monotonic. That follows the SQL standard, but Spark never does it.
- **Fix:** Bounds only advance.
- **Test:** `SparkCompatibilityTest`, section "RANGE frames near the limit of a decimal, at the end of a month and at a change of the time
  zone offset" of `spark-jobs.txt`.
- **Cost:** None.
