# An attached JSON column rounded its large integers

Found by a model that did not write the code.

- **Symptom:** Beside 1.5, 9007199254740993 was read as 9007199254740992.
- **Cause:** The column is a DOUBLE, and nothing checked that the integer fits.
- **Fix:** The job fails and names the option `types`, as it does for CSV. Tables that SQL declares round as Spark does.
- **Test:** `TextFilesTest.refusesAJsonIntegerThatItsDoubleColumnWouldRound`.
- **Cost:** None.
