# A LIMIT in sort_order deleted rows

Found by a model that did not write the code (iceberg-22, ordering-10).

- **Symptom:** Compaction kept only the limited rows.
- **Cause:** The argument was appended to a query's text.
- **Fix:** It must parse as sort keys and nothing else.
- **Test:** `IcebergTest#refusesAnOptionThatItWouldIgnoreOrMisread`.
- **Cost:** None.
