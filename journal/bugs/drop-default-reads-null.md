# A short CSV record read NULL after DROP DEFAULT

Found by a model that did not write the code (wlake).

- **Symptom:** Spark 4.1.2 still reads the default with which the column was created, also from a Parquet file that lacks the column.
- **Cause:** The statement removed that default too, so the read was no longer [refused](missing-value-with-default.md).
- **Fix:** Like `SET DEFAULT`, it keeps the column's `initial-default`. The error now advises creating the table again.
- **Failed attempt:** That left no way to read such a column of a JSON table, whose every scan was refused (blake-3). Now only a record without a value is (`jsonColumnWithADefaultIsRefusedOnlyIfARecordLacksIt`).
- **Test:** In `DirectoryTableTest`: `recordWithoutAColumnIsNotReadAsNullAfterDropDefault`, `dropDefaultAffectsOnlyLaterInserts`.
- **Cost:** Such a read fails, as it does before the statement. Reading the default itself remains unsupported.
