# Extracted JSON had other text than Spark's

Found by a model that did not write the code (functions-9, functions-15).

- **Symptom:** `get_json_object` and `from_json` to `STRING` kept an emoji inside an object, where Spark has `\uD83D\uDE00`. A number of 1,200 digits failed the job, where Spark gives NULL.
- **Cause:** Spark writes with Jackson's byte generator, which escapes surrogates, except below a single `[*]`. It takes Jackson's limit on numbers for malformed input.
- **Fix:** Both are copied.
- **Test:** The cases of `get_json_object` and `from_json` at the end of `spark-function-queries.txt`.
- **Cost:** None.
