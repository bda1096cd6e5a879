# A job of a restored backup deleted committed files of a REST catalog

Found by a model that did not write the code (vops-6).

- **Symptom:** The job ran during the backup and committed afterwards. After the restore it ran again, and deleted those files.
- **Cause:** They counted as uncommitted unless the table of that name still showed the commit, which a rename or an expiry defeats.
- **Fix:** For a table of an outside catalog, a coordinator deletes no file of a job that was submitted before its own process.
  The exception is a job whose table is older than it and has evicted no commit mark since.
  The same loss hit Iceberg tables of Willow's catalog, whose later versions the restored record hides. There it applies to the jobs before a detected restore, which each coordinator learns from the log.
- **Tried:** Applying it to those tables after every restart left the files of cancelled jobs (eops-2).
- **Test:** `RestoreTest.restoredJobKeepsTheFilesThatItHasCommittedOutside`, `restoredJobKeepsTheFilesThatItHasCommittedToAStoredIcebergTable`,
  `jobThatIsCancelledAfterAnOrdinaryRestartLeavesNoFilesInAStoredIcebergTable`
- **Cost:** A job that outlives its coordinators can leave files for `remove_orphan_files`.
  The log's snapshots omit the restore's time, so a coordinator that starts from a later snapshot, while such a job on a table of Willow's catalog still runs, deletes those files.
