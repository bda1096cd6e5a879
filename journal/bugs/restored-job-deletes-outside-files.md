# A job of a restored backup deleted committed files of a REST catalog

Found by a model that did not write the code (vops-6).

- **Symptom:** The job ran during the backup and committed afterwards. After the restore it ran again, and deleted those files.
- **Cause:** They counted as uncommitted unless the table of that name still showed the commit, which a rename or an expiry defeats.
- **Fix:** For a table of an outside catalog, a coordinator deletes no file of a job that was submitted before its own process.
  The exception is a job whose table is older than it and has evicted no commit mark since.
  The same loss hit Iceberg tables of Willow's catalog, whose later versions the restored record hides. There the rule has no exception.
- **Failed attempt:** Limiting it there to detected restores avoided leftover files (eops-2), but the log's snapshots omit the restore's time, so a later restart deleted committed files (fops-1). It was undone.
  Two replacements of the test's 12 s wait, by the deletion of another job's files, ended too early (fops-2, glast-1), so the wait is back.
- **Status:** fixed. The leftover files are a limit: even with that time in the snapshot, deleting them would delete committed files after an [undetectable restore](restored-job-commits-twice.md).
- **Test:** `RestoredJobFilesTest.restoredJobKeepsTheFilesThatItHasCommittedOutside`, `restoredJobKeepsTheFilesThatItHasCommittedToAStoredIcebergTable`.
  `jobThatIsCancelledAfterAnOrdinaryRestartLeavesNoFilesInAStoredIcebergTable` is expected to fail.
- **Cost:** A job that outlives its coordinators can leave files for `remove_orphan_files`.
