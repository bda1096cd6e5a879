# The backup procedure omitted `--data-dir`

Found by a model that did not write the code (GAP-30).

- **Symptom:** A restored backup lacked the files of a table that was dropped since.
- **Cause:** The procedure copied only the cluster directory.
- **Fix:** The procedure includes each `--data-dir`; the code is unchanged. A backup still needs the cluster down.
- **Test:** `RestoreTest.backupWithItsDataDirectoriesRestoresADroppedTable`, which checks the procedure
- **Cost:** None.
