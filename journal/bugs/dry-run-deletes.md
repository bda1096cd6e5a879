# dry_run => 'True' deleted files

Found by a model that did not write the code (iceberg-21).

- **Symptom:** Orphan removal ran for every spelling but `true`.
- **Cause:** The argument was compared with one text.
- **Fix:** Only a spelling of false lets it run.
- **Test:** `IcebergTest#refusesAnOptionThatItWouldIgnoreOrMisread`.
- **Cost:** None.
