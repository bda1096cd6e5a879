# CSV ids became text or were rounded

Found by a model that did not write the code (other-1, tlake-5).

- **Symptom:** `max(id)` compared 20-digit integers as text. One `nan` made 19-digit ids `DOUBLE`, and `00E45` equalled `00E46`.
- **Cause:** `ColumnProfile` guessed text, did not check exactness, and saw leading zeros only in integers.
- **Fix:** Integers above `BIGINT`, and a column that would round an integer, are refused with the option `types`. A zero-padded value with an exponent is a code.
- **Rejected:** The first fix inferred `DECIMAL(38,0)`, which compares with string ids as `DOUBLE`, and took `05.25` for a code (xfiles-1, xfiles-2).
- **Test:** `TextFilesTest.integersAboveBigintNeedAType`, `namesTheCause` and `readsCsvAsProgramsWriteIt`.
- **Cost:** Such files need the option.
