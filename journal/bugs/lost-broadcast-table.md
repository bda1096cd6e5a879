# A lost page of a broadcast join's table failed the job

Found by a model that did not write the code (wexec-1).

- **Symptom:** After one flipped bit in a spill file, 3,629 attempts failed, and then their job.
- **Cause:** The tasks of a stage share the table on each worker. It was kept after a page was lost, so each retry read the same page.
- **Fix:** The table is dropped, and the next task builds it again.
- **Test:** `SharedJoinTableTest.tableIsBuiltAgainAfterASpilledPageIsLost`.
- **Cost:** None.
