# HAVING computed a key of grouping sets again from its columns

Found by a model that did not write the code (ysql-2).

- **Symptom:** `SELECT k * 2 AS j ... GROUP BY CUBE (k, j) HAVING k * 2 > 4` kept the sets with `k` instead of the sets with `j`.
- **Cause:** An expression no longer matched a key that is given by alias or position. That is Spark's rule for the select list, but not for `HAVING`.
- **Fix:** `NameResolver.findRepeatedItem` matches such a key in `HAVING` only.
- **Related:** `ORDER BY x * 2` read the key `x * 2` although `x` was selected; Spark and the standard compute it from the result's `x`.
  `HAVING k` now finds `k` in `t.*` and is ambiguous for `t.k, r.k`. A later item can use the alias of a generator.
  Spark computes a key with a function call again in `HAVING`, which is [its bug](../spark-differential.md).
- **Test:** The cases with `HAVING k * 2` and `HAVING upper(s)` in `spark-function-queries.txt`.
- **Cost:** None.
