# QUALIFY filtered rows before its later windows

Found by a model that did not write the code (optimizer-2).

- **Symptom:** `QUALIFY a AND b` computed the windows of `b`, and those of `ORDER BY`, over the rows that pass `a`.
- **Cause:** Each conjunct became a filter before the next was bound.
- **Fix:** `SelectBinder` binds the whole condition and the windows of `ORDER BY`, and then adds one filter.
- **Test:** `QueryRewriteTest`, the `QUALIFY` queries of `rewritten-queries.sql`.
- **Cost:** An `IN` subquery in `QUALIFY` is a mark join instead of a semi join.
