# A grouping key replaced equal literals and parts of expanded functions

Found by a model that did not write the code (optimizer-6, functions-12).

- **Symptom:** `coalesce(s, 'all')`, `round(x, 2)` and `pmod(v, 2)` were NULL in subtotals. Plain `GROUP BY` failed with internal errors.
- **Cause:** Keys were substituted by value, after constant folding and the expansion of functions.
- **Fix:** The keys of grouping sets are recognized on syntax nodes, from the outermost. Substitution by value remains only for columns that
  are otherwise ungrouped, and never applies to constants.
- **Test:** `SparkCompatibilityTest`, section "A grouping key replaces only the expression that is written like it" of `spark-jobs.txt`.
- **Cost:** None.
