# Names that differ only in case became one column

Found by a model that did not write the code (files-13).

- **Symptom:** `{"t": 1, "T": 2}` lost a value.
- **Cause:** Inference merged the keys, and `ColumnMapping` took the first Parquet column.
- **Fix:** Such names are refused where both would feed one column. An attached table still merges the spellings of different records.
- **Test:** `DirectoryTableTest.jsonKeysThatDifferOnlyInCaseAreNotInferredAsOneColumn`; `TextFilesTest.namesTheCause`.
- **Cost:** A map per JSON object in scans.
