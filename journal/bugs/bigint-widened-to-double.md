# One DOUBLE file rounded the BIGINT values of the others

Found by a model that did not write the code (files-16).

- **Symptom:** 100 distinct ids became one.
- **Cause:** The conversion was not checked.
- **Fix:** A value that would be rounded fails the query.
- **Test:** `DirectoryTableTest.bigintThatADoubleColumnWouldRoundFailsTheQuery`.
- **Cost:** None.
