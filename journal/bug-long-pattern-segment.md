# A path pattern with a long segment failed

Found by a model that did not write the code (ystore-4).

- **Symptom:** A list of 24 days in braces failed with "File name too long".
- **Cause:** A pattern is first looked up as a file.
- **Fix:** `findEntry` finds nothing under a name that is too long for the store.
- **Test:** `DirectoryTableTest#patternSegmentMayExceedTheLengthOfAFileName`. The limit of S3 has no test.
- **Cost:** None.
