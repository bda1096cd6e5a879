# from_csv kept the quotes of a field that white space follows

Found by a model that did not write the code (functions-8).

- **Symptom:** `1,x,"3"` with its line end gave NULL for 3, `""` was NULL under another `nullValue`, and the separator `\\` was not unescaped.
- **Cause:** The function had a record splitter of its own.
- **Fix:** It uses Spark's parser library with Spark's settings, as the file reader does.
- **Test:** The cases of `from_csv` at the end of `spark-function-queries.txt`, in `SparkCompatibilityTest`.
- **Cost:** A record has at most 20,480 fields, as in Spark.
