# A started job fails at the row size limit

Found by a model that did not write the code (K42 to K44).

- **Status:** open. No fix was built.
- **Symptom:** A job whose computed row, group or text record exceeds the [row size limit](../../docs/worker-memory.md#row-size) starts, and then fails with `LIMIT_EXCEEDED`. Near the limit the outcome depends on load.
- **Cause:** Admission knows only the mean sizes in Parquet footers. The size of a computed value depends on the data, and operators hold a row in memory.
- **Left to try:** Values that span spillable pages, which every kernel would have to accept.
- **Test:** `MemoryLimitsTest.computedRowAboveTheLimitCommitsOrIsRefusedUnstarted` is expected to fail. `dataAboveALimitFailsOnlyItsJob` checks the error.
