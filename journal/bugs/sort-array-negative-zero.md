# sort_array put a struct with -0.0 before one with 0.0

Found by a model that did not write the code (optimizer-24).

- **Symptom:** `[2, 1]` instead of `[1, 2]`.
- **Cause:** Nested values compare as bytes.
- **Fix:** The function and its rewrite over `collect_list` sort by normalized keys.
- **Test:** `SparkCompatibilityTest`, section "NaN and -0.0 in descending percentiles and sorted structs" of `spark-jobs.txt`.
- **Cost:** A copy of the elements if they are nested and have floating-point parts.
