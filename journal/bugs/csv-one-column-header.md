# The second header of concatenated one-column files was a row

Found by a model that did not write the code.

- **Symptom:** `q1, 9, q1, 10` gave three rows of text.
- **Cause:** Repeated headers were skipped only with several columns, because a word list may contain its own name.
- **Fix:** The record is skipped above numbers, dates or booleans, and behind a byte order mark. Among text it is ambiguous, so the error names option `repeated-header`.
- **Test:** `DirectoryTableTest#concatenatedCsvFilesOfOneColumnHaveOneHeader`, `TextFilesTest#repeatedHeaderOfOneTextColumnIsAmbiguous`.
- **Cost:** A text column that has its own name as a value needs the option.
