# array_sort ordered ties opposite to Spark

Found by a model that did not write the code (functions-5).

- **Symptom:** With `IF(l.k > r.k, 1, -1)`, equal keys kept their order, and Spark reverses them.
- **Cause:** The sort by key ignored the sign that the comparator gives a tie.
- **Fix:** A negative sign reverses ties, as Java's sort does below 32 elements. From there on, Spark's order depends on its merges.
- **Test:** The cases of `array_sort` at the end of `spark-function-queries.txt`, in `SparkCompatibilityTest`.
- **Cost:** None.
