# CSV ids became text or were rounded

Found by a model that did not write the code (other-1, tlake-5).

- **Symptom:** `max(id)` compared 20-digit integers as text. One `nan` made 19-digit ids `DOUBLE`, and `010.10` equalled `10.1`.
- **Cause:** `ColumnProfile` had no decimal type, did not check exactness, and saw leading zeros only in integers.
- **Fix:** Integers above `BIGINT` are `DECIMAL(38,0)`, a column that would round an integer is refused, and a leading zero marks a code.
- **Test:** `TextFilesTest.readsIntegersAboveBigintAsDecimals`, `namesTheCause` and `readsCsvAsProgramsWriteIt`.
- **Cost:** None.
