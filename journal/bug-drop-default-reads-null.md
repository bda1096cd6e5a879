# A short CSV record reads NULL after DROP DEFAULT

Found by a model that did not write the code (wlake).

- **Status:** open. No fix was tried.
- **Symptom:** Spark reads the default with which the column was created.
- **Cause:** The statement removes that default too, so the read is no longer refused.
- **Test:** `DirectoryTableTest.recordWithoutAColumnIsNotReadAsNullAfterDropDefault`, which is expected to fail.
