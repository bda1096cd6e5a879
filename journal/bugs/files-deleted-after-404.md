# Committed files were deleted after a 404

Found by a model that did not write the code (iceberg-2).

- **Symptom:** After a lost reply, another engine renamed the table or a gateway answered 404. The job failed and its committed
  files were deleted.
- **Cause:** Recovery took a missing table as proof that nothing was committed.
- **Fix:** The intent has the table's UUID, by which recovery searches its database. A 404 without a catalog's error body is an
  outage. Without the table, the job ends with `COMMIT_OUTCOME_UNKNOWN` and no driver deletes its files.
- **Test:** `IcebergCommitTest#recoveryFindsARenamedTable`, `#recoveryOutlastsAGatewayWithoutARoute`.
- **Cost:** A new error code in stored format 7. Such a recovery loads every table of the database.
