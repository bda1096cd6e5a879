# A JSON date key changed under a five-digit pattern

Found by a model that did not write the code (wlake).

- **Symptom:** With `dateFormat 'yyDDD'`, the written key 2024-11-01 was read as 2020-01-28.
- **Cause:** Keys are written as epoch days, as in Spark, and the reader tries the pattern first.
- **Fix:** A key of up to five digits that matches the pattern is ambiguous, and fails the job with both dates.
- **Rejected:** Preferring the epoch day would misread the files of other programs.
- **Test:** `DirectoryTableTest.jsonDateKeyThatIsBothAnEpochDayAndAPatternMatchIsRefused`.
- **Cost:** Such keys must be declared as `STRING`.
