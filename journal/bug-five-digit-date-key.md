# A JSON date key changes under a five-digit pattern

Found by a model that did not write the code (wlake).

- **Status:** open. No fix was tried.
- **Symptom:** With `dateFormat 'yyDDD'`, the written key 2024-11-01 is read as 2020-01-28.
- **Cause:** Keys are written as epoch days, and the reader tries the pattern first.
- **Test:** `DirectoryTableTest.jsonDateKeyKeepsItsValueUnderAFiveDigitPattern`, which is expected to fail.
