# Row changes missed two conflicts

Found by a model that did not write the code (iceberg-17).

- **Symptom:** A DELETE ignored the removal of a file that it had read, and a MERGE that only inserts duplicated a concurrent key.
- **Cause:** The library checks only replaced files, and that MERGE was a plain append.
- **Fix:** `WriteConflicts` checks deletes against the read filter, and the MERGE commits as a row change.
- **Test:** `IcebergCommitTest#rowChangesConflictWithChangesOfTheRowsThatTheyRead`, `#mergeThatOnlyInsertsConflictsWithAnAppend`.
- **Cost:** Delete files are matched by partition only.
