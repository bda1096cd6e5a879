# A commit never ends once a directory's log is full

- **Status:** the job ends or can be cancelled; the limit itself is open

Found by a model that did not write the code (t-clients-5).

- **Symptom:** When `.willow/log` reaches HDFS's `max-directory-items`, by default after about 350,000 commits, the job repeats its fence without end, and later writers queue behind it.
- **Cause:** Each commit adds three files, and nothing removes them.
- **Fix of the hang:** If a limit refuses the fence even after the staged files are deleted, that deletion is the fence of an insert, since a record without its files is rolled back. The insert fails with `LIMIT_EXCEEDED`. Any other commit, and one whose record exists, still waits for room, but a cancellation ends it as `COMMIT_OUTCOME_UNKNOWN`, and the directory's next user completes it or rolls it back. The same holds for a quota that other writers keep full. The tests are `DirectoryWriteTest.insertEndsIfTheLogIsFull` and `cancellationEndsACommitThatAFullLogInterrupts`.
- **Considered, not built:** A record's existence is what stops a frozen writer from committing that version, and the `applied` files are what makes a repeated job commit once, so neither can be deleted by age. Deleting the `published` files postpones the limit by half. A fix needs subdirectories of versions, which earlier releases would not see.
- **Test:** `DirectoryWriteTest.logStaysWithinADirectoryLimit` is expected to fail.
