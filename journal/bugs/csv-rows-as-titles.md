# A note beside a table dropped the rows above it

Found by a model that did not write the code (tlake-1).

- **Symptom:** An import of 102 rows had one.
- **Cause:** The note's row was the first to fill most of the width, so it became the header.
- **Fix:** Skipped lines that are about as wide as the header are refused, with the option `skip-lines`.
- **Test:** `TextFilesTest.namesTheCause`.
- **Cost:** None.
