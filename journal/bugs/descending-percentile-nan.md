# A descending percentile took NaN as the least value

Found by a model that did not write the code (optimizer-23).

- **Symptom:** 3.0 instead of 4.0.
- **Cause:** The values were negated, and a negated NaN is still the greatest.
- **Fix:** Infinity stands for NaN, and a second percentile tells whether the result reads one.
- **Test:** `SparkCompatibilityTest`, section "NaN and -0.0 in descending percentiles and sorted structs" of `spark-jobs.txt`.
- **Cost:** A second percentile for floating-point keys under `DESC`.
