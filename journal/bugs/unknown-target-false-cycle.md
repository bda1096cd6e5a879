# A target without a value causes false dependency cycles

Found by a model, in a trial with public job files ([job files](../job-files.md)).

- **Symptom:** One file with `INSERT INTO ${target}` made other files fail as a dependency cycle.
- **Cause:** The run adds a failed writer for each table that the file may write. These were ordered like real statements: one after another, and after the earlier readers. Readers listed after the file also stayed in place, while earlier ones moved past them.
- **Fix:** They have no order among themselves, and no reader has to precede one. If a cycle remains, no reader moves further than behind such a writer.
- **Failed attempt:** Letting later readers move as if the file did not exist. One that was meant to save rows before an overwrite would then commit the new rows.
- **Unchanged:** The readers that follow such a writer are still skipped. The file may have been meant to write their input, so running them could store stale rows.
- **Test:** `JobOrderingTest.targetWithoutAValueClosesNoCycleAndPrecedesTheReadersOfOtherTables`, on 100 shuffled runs, and `readerStaysBetweenATargetWithoutAValueAndALaterOverwrite`.
- **Cost:** None.
