# A write to a read-only catalog hung

Found by a model that did not write the code (iceberg-23).

- **Symptom:** The job retried forever and ignored cancellations.
- **Cause:** A missing endpoint counted as an unknown outcome, and the fence needed the same endpoint.
- **Fix:** It is a definite refusal.
- **Test:** `IcebergCommitTest#writeToACatalogWithoutCommitsFails`.
- **Cost:** None.
