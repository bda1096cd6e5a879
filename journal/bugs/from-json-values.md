# from_json lost values that Spark reads

Found by a model that did not write the code (functions-7).

- **Symptom:** `"1,234.50"` and `"+INF"` were NULL, and invalid Base64 failed the job.
- **Cause:** `JsonReader` lacked those spellings, and let exceptions leave the document.
- **Fix:** A mismatch affects only its field, and keeps an earlier value of a repeated key.
- **Test:** Six cases in `spark-function-queries.txt`.
- **Cost:** A Base64 value is decoded on the heap.
