# An UPDATE undid a concurrent equality delete

Found by a model that did not write the code (iceberg-16).

- **Symptom:** The deleted row came back in the rewritten file.
- **Cause:** The library checks only deletes that match the statement's filter.
- **Fix:** `WriteConflicts` fails for any new equality delete in a rewritten partition.
- **Test:** `IcebergCommitTest#updateConflictsWithAnEqualityDeleteInARewrittenFile`.
- **Cost:** It also fails if the delete matches no rewritten row.
