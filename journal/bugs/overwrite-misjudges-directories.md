# An overwrite kept rows, or failed, because of `name=value` directories

Found by a model that did not write the code (xlake-1, xlake-3).

- **Symptom:** In a table that was declared over an empty directory, `INSERT OVERWRITE` kept the rows of `day=7/`. A stray `day=2_bak` failed the overwrite of `day=1`.
- **Cause:** Two fixes of the reading side changed `PartitionSelector`. The overwrite compared a count of values, and did not say that it selects by equality.
- **Fix:** It only validates each file's values, and passes its selected columns.
- **Test:** `DirectoryTableTest#overwriteReplacesThePartitionsOfADirectoryThatWasEmpty`, `#overwriteOfOnePartitionIgnoresADirectoryOfAnotherType`.
- **Cost:** None.
