# MSCK REPAIR kept a report before the night's load (backup-4)

Found by a model that did not write the code, by running job directories of 0b763326.

- **Symptom:** A report missed the night's rows if an earlier file had `MSCK REPAIR` or `ADD PARTITION`. Two files that fed each other failed as a cycle.
- **Cause:** Such a refresh counted as the table's first writer, so a reader after it kept its position.
- **Fix:** A refresh is no writer. Its edges to writers, other refreshes and readers are added last, each only if it closes no cycle.
- **Rejected:** Ordering it like a reader moves it behind a later file's `INSERT`, which closes a cycle if that reads the refreshing file's output.
- **Limited after a tester's find:** Moving every reader made a night of repair, archive and truncate, which 353a5cc7 ran in listed order, truncate first. The two releases disagree, so the rule keeps the data:
  such a reader moves only behind appends. A report between a refresh and an overwrite runs first, as in 353a5cc7.
- **Unchanged:** Two files that feed each other and both have `DROP DATABASE IF EXISTS` of a database that one of them uses still fail as a cycle, before any commit, as they do with `DROP TABLE`. Either order of the drops can delete what the other file meant to keep.
- **Test:** `JobOrderingTest.refreshKeepsNoReaderBeforeTheWriter` and `readerFollowsTheRefreshesOfOtherFiles`.
