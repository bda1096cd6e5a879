# A replaced Parquet file was pruned by its predecessor's statistics

Found by a model that did not write the code (files-17).

- **Symptom:** A file with the same path, length and modification time gave a count of 0 instead of 3.
- **Cause:** The coordinator cached footers by those three values.
- **Fix:** The cache key of a local file also has its inode and change time. They are not part of the file's version, which workers on other hosts check, and which pending commits store.
- **Test:** `DirectoryTableTest.replacedFileWithTheSameLengthAndTimeHasItsOwnStatistics`.
- **Cost:** One `stat` call for each use of a local file's footer.
