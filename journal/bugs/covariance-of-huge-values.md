# The covariance of values above 1e154 was NaN

Found by comparing K25 with Spark.

- **Symptom:** `covar_pop` of (1e200, 1) and (-1e200, 3) was NaN instead of -1e200.
- **Cause:** An overflow of the sum of squares counted, although a covariance does not use it.
- **Fix:** It is ignored. The variance of such values stays NaN; Spark gives NaN or Infinity.
- **Test:** A line of `spark-function-queries.txt`.
- **Cost:** None.
