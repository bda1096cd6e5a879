# An overwrite of streaming output hid its own rows

Found by a model that did not write the code (files-7).

- **Symptom:** The old files were deleted, and the remaining `_spark_metadata` filtered out the new ones.
- **Cause:** Only `INSERT` checked for that log.
- **Fix:** Every directory write refuses it, and names the remedy.
- **Test:** `DirectoryTableTest.overwriteOfStreamingOutputIsRefused`.
- **Cost:** One more listing.
