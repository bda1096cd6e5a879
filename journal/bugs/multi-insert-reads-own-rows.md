# A branch of a multi-insert read what an earlier branch had written

Found by models that did not write the code (vlake-1, wsql-5, wsql-6, wcore-3, wlake-6).

- **Symptom:** `FROM live INSERT OVERWRITE live ... INSERT INTO archive ...` left the old rows in neither table.
- **Cause:** Each branch is a job with its own snapshot. Spark reads the earlier rows for an Iceberg source and for an anti join. For a plain
  file table, its later branches see the new rows (wlake-7), so its result depends on the table and the plan.
- **Fix:** `BranchOrder` runs a branch after those that read the rows it writes. It does so at submission, with the tables behind views and the
  locations. If the locks allow no order, the first job plans all branches (`BranchCheck`), and fails before any commit only if a scan's filters
  admit a partition that an earlier branch writes. That check reads `LIKE 'ab%'` as a range. A repeated request and a retry keep the order of the branches that have run.
- **Failed attempt:** Ordering by the names in the text refused harmless statements, and a middle branch only after the earlier ones had committed.
- **Regression of the fix (blake-2):** Two writers of one directory under different names could swap. The check also ignored the partitions in paths (blake-5).
- **Related:** [Outputs beneath an inferred partition](multi-insert-partition-subdirectory.md).
- **Rejected:** One snapshot for all branches would have to outlive its job, and a directory keeps no replaced files.
- **Limits:** As between any two jobs, other clients can commit between two branches.
- **Status:** open for statements that the last release ran and that are refused before any commit (wlake-6a, bsql-4): an anti join with the target,
  a partition value in the select list, a subquery, a `LIKE` other than by a prefix, and values such as `'2026-01'` if only another order is safe. Merging the
  appends to one table into one job was drafted but not tested; a retry must then know which jobs wrote nothing. The fix stays, because the bug lost rows
  silently. `MultiInsertTest.appendsMayFollowAnAntiJoinWithTheirTarget` is expected to fail.
- **Test:** `MultiInsertTest`, `ScriptTest.branchesOfAMultiInsertReadTheRowsFromBeforeIt` and `multiInsertMayWriteOtherMonthsOfItsSource`.
- **Cost:** Where the locks form a cycle, each branch is planned twice.
