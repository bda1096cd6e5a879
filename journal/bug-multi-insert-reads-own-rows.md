# A branch of a multi-insert read what an earlier branch had written

Found by a model that did not write the code (vlake-1, wsql-5, wsql-6, wcore-3, wlake-6).

- **Symptom:** `FROM live INSERT OVERWRITE live ... INSERT INTO archive ...` left the old rows in neither table.
- **Cause:** Each branch is a job with its own snapshot. Spark reads the earlier rows for an Iceberg source and for an anti join. For a plain
  file table, its later branches see the new rows (wlake-7), so its result depends on the table and the plan.
- **Fix:** `MultiInserts.orderBranches` runs a branch after those that read the rows it writes, which also holds for a retry. Without such an
  order, the statement fails before it writes. A script is split without the catalog, so a branch other than the last one that reads its
  target through a stored view or a location is refused when it is planned, before it commits. For that, it also has the later branches' inputs.
- **Rejected:** One snapshot for all branches would have to outlive its job, and a directory keeps no replaced files.
- **Limit:** As between any two jobs, other clients can commit between two branches.
- **Test:** `ScriptTest.branchesOfAMultiInsertReadTheRowsFromBeforeIt` and `multiInsertThatWouldReadItsOwnRowsIsRefusedBeforeItWrites`.
- **Cost:** Each branch is parsed once more.
- **Status:** open for harmless statements that are now refused: other partitions of the target that are read through a stored view or named by
  text that `RowScope` does not classify, and a cycle through CTEs that a branch does not use. A middle branch is refused only after the earlier
  ones have committed, which its error says. The fix stays, because the bug lost rows silently.
  `ScriptTest.multiInsertMayWriteOtherMonthsOfItsSource` is expected to fail.
