# An expression that repeats a key of grouping sets read that key

Found by a model, with random queries against Spark.

- **Symptom:** In `SELECT id > 0 AS id, (id > 0) IS NULL ... GROUP BY ROLLUP (id, 1)`, the second item was true in the set `(id)`. Spark computes it from `id`.
- **Cause:** An expression that mentions an alias was matched as a whole key, although the alias hid no column.
- **Fix:** That happens only if the aggregation has removed the column.
- **Test:** The case with `ROLLUP (id, 1)` in `spark-function-queries.txt`.
- **Cost:** None.
