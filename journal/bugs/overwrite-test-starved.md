# A test's writer got no core beside an endless query

Found by a failure of `bin/test` on an idle machine with 32 cores.

- **Symptom:** `ConcurrentOverwriteTest.overwriteKeepsTheFilesOfQueriesThatStartDuringItsWait` timed out waiting for the overwrite's file.
- **Cause:** The endless query has six tasks, and the test's cluster six cores. A query has priority 10 and a run 0, so its tasks preempt the overwrite's, as [documented](../../docs/scheduling.md#job-order).
  The test passed if the overwrite ended before all six had started. After a delay of 0.3 to 4 s, the overwrite of one row was unfinished 8 s later in 5 of 5 runs.
  The test's append, which had the query's priority, hung as well when its predicted CPU time made it rank later.
- **Wrong guesses:** `cpuSeconds` is positive and is published while a commit waits, and `listJobs` returns the newest jobs.
- **Fix:** Both writers run at priority 11, and so does the append in `TableDefinitionTest.appendToDirectoryCommitsAfterEarlierReaderHasEnded`. Priorities do not affect locks.
  The test also finds its query by the request's id, since any new job, such as a compaction, could be taken for it.
- **Test:** With a delay of 1.5 s after the first query's start, the former test failed or hung in 3 of 4 runs. With one of 3 s, the new one passed 3 of 3.
- **Cost:** None; the product is unchanged.
