# decode without a default had another type than in Spark

Found by a model that did not write the code (functions-10).

- **Symptom:** `max(decode(v, 1, 9, 2, 10))` was 10 outside ANSI mode, where Spark has `'9'`, and `decode(v, 1, 2000000000) * 2` overflowed.
- **Cause:** Spark's missing default is a NULL string, which takes part in the result's type.
- **Fix:** So does ours. Where that has no common type and Spark refuses the query, the default stays untyped.
- **Test:** The cases of `decode` at the end of `spark-function-queries.txt`, in `SparkCompatibilityTest`.
- **Cost:** A table that is created from such a call has another column type. A default of `NULL` keeps the old one.
