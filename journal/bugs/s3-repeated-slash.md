# An S3 location with a repeated slash read no rows

Found by a model that did not write the code (files-9).

- **Symptom:** A committed table was empty, and its next write looped.
- **Cause:** The server merges slashes in keys, but not in list prefixes.
- **Fix:** Such a location is refused, and a commit fails if the log does not advance.
- **Test:** `S3FileStoreTest.refusesALocationWithARepeatedSlash`.
- **Cost:** None.
