# An INSERT during a replacement made the table unreadable

Found by a model that did not write the code (iceberg-20).

- **Symptom:** Its files had the column's former type.
- **Cause:** A replacement keeps the UUID, which was all that the commit compared.
- **Fix:** Each rebase checks that the written columns are readable under the current schema, and the request requires that
  schema.
- **Test:** `IcebergCommitTest#insertConflictsWithAReplacementThatChangesAType`.
- **Cost:** None.
