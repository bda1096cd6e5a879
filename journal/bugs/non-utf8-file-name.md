# A file whose name is not UTF-8 was skipped

Found by a model that did not write the code (files-25).

- **Symptom:** Its rows were missing without an error.
- **Cause:** The decoded name addressed no file, so it seemed deleted.
- **Fix:** The listing fails and names the file.
- **Test:** `DirectoryTableTest.fileNameThatIsNotUtf8FailsTheQuery`.
- **Cost:** None.
