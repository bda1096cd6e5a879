# CREATE TABLE AS enforced the CHAR length of the first input of a union

Found by a model that did not write the code (asql-6).

- **Symptom:** A longer value of a later input failed the statement, or lost its trailing spaces.
- **Cause:** The new table inherits the length, as in Spark, but every write checked it for whole rows.
- **Fix:** Only `INSERT` checks whole rows. `UPDATE`, `MERGE` and `REPLACE WHERE` check the values that they assign, so a longer value
  that the table already has survives a row change or a compaction.
- **Rejected:** Making the column a `STRING`. Its padded values would no longer equal unpadded constants.
- **Test:** `TableStatementTest.lengthThatATableInheritsFromAUnionLimitsOnlyLaterAssignments`.
- **Cost:** None.
