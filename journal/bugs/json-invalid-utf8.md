# Spark read a JSON row with invalid UTF-8 as NULL

Found by a model that did not write the code (leads-9 (json)).

- **Symptom:** One malformed byte in a string made every column of the written row NULL in Spark.
- **Cause:** `JsonWriter` copied the bytes.
- **Fix:** `to_json` and JSON files have U+FFFD instead, as in Spark. Query results keep the bytes.
- **Test:** `SparkCompatibilityTest`, the query of `hex(to_json(...))`.
- **Cost:** Each string is validated.
