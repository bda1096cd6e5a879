# A BINARY partition column was read as NULL

It was a known issue (K12).

- **Symptom:** It happened if the data file lacked the column.
- **Cause:** Partition values reach the scan as text, and BINARY had none.
- **Fix:** Its text is a hexadecimal constant. A string that equals the marker of the NULL partition still has no text.
- **Test:** `IcebergTest#readsABinaryPartitionColumnThatTheFileLacks`.
- **Cost:** None.
