# Attached CSV kept Spark's doubled backslashes

Found by a model that did not write the code (alake-5).

- **Symptom:** A quoted Windows path that Spark had written was read with two backslashes for each one.
- **Cause:** Backslash escapes were considered only if the sample violated RFC 4180.
- **Fix:** Unless the file's sample proves the quoting, or an earlier file has escaped quotes, a quoted value whose backslashes are all doubled fails with the option to set.
- **Test:** `TextFilesTest#namesTheCause`, `#readsCsvAsProgramsWriteIt`.
- **Cost:** Such a file needs option `quoting`.
