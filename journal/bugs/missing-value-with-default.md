# A value that a file lacked was NULL instead of its DEFAULT

Found by a model that did not write the code (files-19).

- **Symptom:** A short CSV record, or a Parquet file outside the sample, read NULL where Spark reads the default.
- **Cause:** Only JSON and sampled Parquet files were checked.
- **Fix:** Each scanned Parquet file and CSV record is checked, and the job fails with the remedy. Scans [now read](inherited-default-reads-null.md) a constant default instead.
- **Failed attempt:** The first fix refused dropped records and `DEFAULT NULL`, and missed struct fields (xlake-5, xlake-6; `defaultThatNoRowNeedsIsNotRefused`, `fieldOfAMissingStructWithADefaultIsRefused`).
- **Failed attempt:** The second fix used the current default, but `SET DEFAULT` affects only later inserts (ymem-3). The column property `initial-default` now keeps the declared one
  (`setDefaultAffectsOnlyLaterInserts`, `declaredDefaultAppliesToShortRecordsUntilTheTableIsDefinedAgain`). A default that an earlier release has set counts as declared; creating the table again without it and then setting it corrects that.
- **Test:** `DirectoryTableTest.missingOrMalformedCsvFieldHasItsDefault` and `unsampledParquetFileWithoutAColumnHasItsDefault`.
- **Cost:** A scan of a column with a default reads every footer of a Parquet directory while planning.
