# CSV ids became text or were rounded

Found by a model that did not write the code (other-1, tlake-5).

- **Symptom:** `max(id)` compared 20-digit integers as text. One `nan` made 19-digit ids `DOUBLE`, and `00E45` equalled `00E46`.
- **Cause:** `ColumnProfile` guessed text, did not check exactness, and saw leading zeros only in integers.
- **Fix:** Integers above `BIGINT`, and a column that would round an integer, are refused with the option `types`. A zero-padded value with an exponent is a code.
- **Rejected:** The first fix inferred `DECIMAL(38,0)`, which compares with string ids as `DOUBLE`, and took `05.25` for a code (xfiles-1, xfiles-2).
- **Second fix:** The refusal hit ordinary files, such as SIM card numbers. Neither type serves every query: text of different lengths sorts wrongly, and a decimal compares with a string as `DOUBLE`.
  Integers of one length have neither fault as text, so they are `VARCHAR`; the others are `DECIMAL(38,0)`, near Spark's choice. Both get a warning about mixed comparisons.
  A column with fractions and an integer above 2^53 is `DECIMAL` with the longest sampled fraction.
- **Test:** `TextFilesTest.integersAboveBigintAreTextOnlyIfTheyHaveOneLength`, `namesTheCause` and `readsCsvAsProgramsWriteIt`.
- **Cost:** A column with such an integer and `nan`, or a fraction of over 19 digits, still needs the option.
