# A copy with a damaged inode counted as intact

Found by a model that did not write the code.

- **Symptom:** Reads of the copy failed with `EBADMSG`, but it was never reported or repaired.
- **Cause:** Only checksum failures and `EIO` counted as damage. The directory still listed the file, and a failed `stat` meant that it was absent.
- **Fix:** Every read error counts, except those of the request or the process. A file that cannot be examined or moved is omitted from listings. Its
  failed deletion no longer ends the batch.
- **Test:** `BlockStoreTest.reportsACopyWhoseInodeIsDamaged` and `omitsADamagedCopyThatCannotBeMovedUntilItIsReplaced`
- **Cost:** None.
