# Valid names and keys of an aggregation were refused

Found by a model that did not write the code (leads beside optimizer-20).

- **Symptom:** `HAVING k` for the selected `t.k` of a join, `1 < id` for the key `id > 1`, `window.start` under `ROLLUP` and `ORDER BY -e` for an `explode` alias failed with misleading errors. `1.5 * NULL` had the type `DECIMAL(13,1)` instead of `DECIMAL(5,2)`.
- **Cause:** `HAVING` knew only explicit aliases, keys were compared as written, and an alias was always bound again. An untyped NULL counted as an `INT`.
- **Fix:** An ambiguous or ungrouped name in `HAVING` falls back to the select list. Keys match by `CanonicalForm`, a generator's alias names its output, and NULL takes the other operand's type.
- **Test:** The cases with `HAVING k`, `1 < id`, `ROLLUP (window`, `-e` and `* NULL` in `spark-function-queries.txt`.
- **Cost:** None.
