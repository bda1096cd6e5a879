# The rebase mode shifted Iceberg dates

Found by a model that did not write the code (iceberg-12).

- **Symptom:** Under `LEGACY`, 0001-01-01 was read, and rewritten, as 0001-01-03.
- **Cause:** The session's mode applied to every file without Spark's metadata.
- **Fix:** Such a column of an Iceberg table is proleptic.
- **Test:** `IcebergTest#rebaseModeDoesNotApply`.
- **Cost:** None.
