# The copies of a limit or window broke ties differently

Found by a model that did not write the code (optimizer-8, optimizer-9, execution-5).

- **Symptom:** `n = 1` and `n > 1` over one CTE lost 10 of 1,000 rows and repeated 10. Two readers of a `LIMIT` shared no row.
- **Cause:** The tie-breaking columns were chosen during physical planning, after rewrites had added columns, split groups of calls and
  shared sorts.
- **Fix:** Each limit and window has an id from binding. `TieBreaker` fixes its columns before any rewrite that uses statistics, and the
  node reads them, so that rewrites keep them. The nodes of a reader no longer move into a repeated query.
- **Test:** `SparkCompatibilityTest`, section "The copies of a limit or window, and the calls of one window, break ties alike" of
  `spark-jobs.txt`.
- **Cost:** A window over a repeated CTE is no longer grouped with the windows inside it.
