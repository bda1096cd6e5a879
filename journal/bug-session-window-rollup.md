# session_window beside ROLLUP did not merge sessions in subtotals

Found by a model that did not write the code (optimizer-26).

- **Symptom:** 2,400 sessions instead of 1.
- **Cause:** Sessions were computed once, for the keys of all sets.
- **Fix:** The combination is refused by name. Sessions for each set are not implemented; a `UNION ALL` of the sets gives them.
- **Test:** `QueryRewriteTest.sessionWindowWithGroupingSetsIsRefused`.
- **Cost:** Such a query fails.
