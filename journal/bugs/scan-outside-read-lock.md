# A join read partitions that its job had not locked

A lead from a model that did not write the code (wcore).

**Status:** open for a `USING` column with two types

- **Symptom:** A job with `t LEFT SEMI JOIN u ON t.day = 1 AND ...` failed on a deleted file, because an earlier job overwrote day 5 meanwhile.
- **Cause:** The lock covers the rows that affect the result, but the scan opens all that the optimizer does not prune. That differs left of a semi join, and for the `USING` column of a full join.
- **Fix:** `RowScopes` takes no range from those conditions.
- **Still open:** A `USING` column with two types is pruned on one side only. Locks are derived before types are known, and locking the whole other table
  in every such join would serialize ordinary backfills or make cycles of them.
- **Considered:** Pruning each scan by its lock would turn any mistake in `RowScopes` into wrong rows.
- **Test:** `RowScopesTest#assumesThatAnyOtherReadOverlaps`; `ConcurrentOverwriteTest#joinUsingAColumnOfTwoTypesReadsOnlyItsLockedPartitions` is expected to fail.
- **Cost:** Such readers wait for all earlier writers of the table.
