# skewness and kurtosis of equal values were not NULL

Found by a model that did not write the code (functions-3).

- **Symptom:** Three values 0.1 had the skewness -1.
- **Cause:** Every deviation from the rounded mean was the same rounding error, which the formulas normalized.
- **Fix:** The central moments subtract the mean of the deviations, which is exact for equal values.
- **Test:** The cases of `skewness` and `kurtosis` at the end of `spark-function-queries.txt`, in `SparkCompatibilityTest`.
- **Cost:** One or two more sums per call. The last bits of other results can change.
