# DROPMALFORMED kept the first elements of a truncated array

Found by a model that did not write the code (files-19).

- **Symptom:** The line `[{"a":8},{"a":9},` gave two rows.
- **Cause:** Each element was returned before the rest of its line was parsed.
- **Fix:** A line that starts an array is validated first.
- **Test:** `DirectoryTableTest.dropMalformedDropsAWholeTruncatedArray`.
- **Cost:** Such lines are parsed twice.
