# Committed files were invisible to their own table

Found by a model that did not write the code (three cases of files-19).

- **Symptom:** Rows were never read with `recursiveFileLookup` and `PARTITIONED BY`, a hidden partition name, or a `pathGlobFilter`.
- **Cause:** Writes did not apply the rules of listings.
- **Fix:** Declared partitions are found under `recursiveFileLookup`. `DirectoryWrite.checkReadable` refuses the other two.
- **Test:** `DirectoryTableTest.committedRowsAreVisibleUnderListingOptions`.
- **Cost:** None.
