# An expression that repeats a key of grouping sets by position reads that key

Found by a model, with random queries against Spark.

- **Status:** open.
- **Symptom:** In `SELECT id > 0 AS a, (id > 0) IS NULL ... GROUP BY ROLLUP (id, 1)`, the second item is true in the set `(id)`. Spark
  computes it from `id`.
- **Cause:** `Grouping.keys` replaces a value by any key that has it. In the select list Spark never takes a key that is given by alias
  or position, but in `HAVING` it does.
- **Tried:** Nothing was built. Leaving such keys out of `Grouping.keys` would break `HAVING`, so the map must depend on the clause.
- **Test:** The case with `ROLLUP (id, 1)` in `spark-known-differences.txt`, which `SparkCompatibilityTest` expects to fail.
