# A declared column was NULL although its directory named the value

Found by a model that did not write the code (files-19).

- **Symptom:** A table that was declared over an empty directory read NULL for `day` in the later directory `day=7`.
- **Cause:** Partition columns are inferred only at creation.
- **Fix:** A `name=value` directory gives its value to the declared column of that name. The table stays unpartitioned, so its column order and the files that were inserted earlier remain. A format that is matched by position fails unless those columns are the last.
- **Failed attempt:** The first fix still expected the column in CSV records, so `DROPMALFORMED` dropped every row (xlake-2; `columnFromALaterDirectoryIsNoFieldOfACsvRecord`).
- **Failed attempt:** The second fix still counted the column, and `_corrupt_record`, as fields in two other checks (ymem-2; `fieldCountOfALaterCsvPartitionIsChecked`).
- **Test:** `DirectoryTableTest.declaredColumnBecomesAPartitionOfADirectoryThatWasEmpty`.
- **Cost:** None.
