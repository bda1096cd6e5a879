# An append of another run kept a failed writer's readers from being skipped

Found by a model that did not write the code (vcore-3).

- **Symptom:** A report committed without the rows of a cancelled job, if an append to the whole table was queued between them.
- **Cause:** `TableLocks.findSuccessors` took every writer with a covering scope for a rerun that replaces the rows.
- **Fix:** `Locks.keepsRows` marks appends, row changes and maintenance, which no longer end the search. Jobs of earlier logs lack it, so their replay is unchanged.
- **Test:** `RunControlTest.readerOfACancelledWriterRunsOnlyIfTheRowsAreReplacedBeforeIt`.
- **Cost:** A field in format 7.
