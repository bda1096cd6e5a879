# CSV headers lost a column or became rows

Found by a model that did not write the code (tlake-2, and the case of tlake-4 with a byte order mark).

- **Symptom:** `address,address,address2` had two columns. A repeated header behind a byte order mark was a row.
- **Cause:** Generated names were not checked, and headers were compared exactly.
- **Fix:** Generated names are unique, and the comparison ignores the mark.
- **Test:** `TextFilesTest.readsCsvAsProgramsWriteIt`.
- **Cost:** None.
