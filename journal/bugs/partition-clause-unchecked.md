# PARTITION (column) on an ordinary column replaced the table

Found by a model that did not write the code (ordering-2).

- **Symptom:** A dynamic overwrite that Spark refuses deleted all other rows.
- **Cause:** The parser dropped columns without a constant.
- **Fix:** Each named column must be a partition column, and be named once.
- **Test:** `TableStatementTest#invalidPartitionClauseDeletesNothing`.
- **Cost:** None.
