# A comparison with an integer literal rounded a decimal

Found by a model that did not write the code (functions-6).

- **Symptom:** 7E-30 `> 0` was false for `DECIMAL(38,30)`.
- **Cause:** The literal counted as 10 or 20 digits, which left fewer fractional digits in the common type.
- **Fix:** Comparisons give a constant only the digits of its value. Spark does so only for a written literal, and still rounds beside `1 - 1`; Willow is exact there too.
- **Test:** The cases of `DECIMAL(38,30)` at the end of `spark-function-queries.txt`, in `SparkCompatibilityTest`.
- **Cost:** None.
