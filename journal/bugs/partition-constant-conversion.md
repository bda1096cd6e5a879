# A PARTITION constant selected the wrong partition

Found by a model that did not write the code (ordering-9).

- **Symptom:** Overwrites kept old rows, and `DROP PARTITION (p = '')` deleted the NULL partition.
- **Cause:** Constants were converted by `toString`, not trimmed like rows, and checked only in INSERT.
- **Fix:** They are formatted as by a cast, fitted to the column's length, and checked in one function.
- **Test:** `TableStatementTest#partitionConstantIsCastToAStringColumn`, `#invalidPartitionClauseDeletesNothing`.
- **Cost:** None.
