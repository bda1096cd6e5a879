# CSV headers lost a column or became rows

Found by a model that did not write the code (tlake-2, and the case of tlake-4 with a byte order mark).

- **Symptom:** `address,address,address2` had two columns. A repeated header behind a byte order mark was a row.
- **Cause:** Generated names were not checked, and headers were compared exactly.
- **Fix:** Generated names are unique, and the comparison ignores the mark.
- **Second fix:** `,name` over `0,ann` was refused, because an empty name above values may be a NULL. It is now a header if the values count up from 0 or 1, as pandas and R number their rows.
- **Test:** `TextFilesTest.readsCsvAsProgramsWriteIt`.
- **Cost:** None.
