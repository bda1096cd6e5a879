# A CSV file was read in another file's notation

Found by a model that did not write the code (tlake-3).

- **Symptom:** `1.250` became 1250 beside a file with semicolons.
- **Cause:** All files shared their evidence.
- **Fix:** With mixed delimiters, an ambiguous value is refused. A file that doubles its quotes ignores the others' backslashes.
- **Test:** `TextFilesTest.oneFileDoesNotDecideTheNotationOfAnotherLocale`.
- **Cost:** None.
