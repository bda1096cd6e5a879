# A job that was queued in a backup committed again after the restore

Found by a model that did not write the code (vops-7).

**Status:** open for a start without `--restored` of a volume snapshot, or of a backup of an earlier release (bops-2). The latter has no identity file, so it looks like an upgrade in place, whose jobs must resume.

- **Symptom:** An insert into a directory table duplicated its rows.
- **Cause:** The commit id contained the start time, which differs after each restore. Also, a drop, a rename or an expiry removes the trace of a commit.
- **Fix:** Each data directory has a file with its own inode number and creation time, which a copy changes. If the coordinators start without a majority
  of original logs, the backup's unfinished jobs that write outside the cluster fail with `COMMIT_OUTCOME_UNKNOWN`. A commit of several steps is settled first.
  A volume snapshot keeps the inode, so it needs `cluster up --restored`. Without that, a job looks for its commit id, which now contains the submission time.
- **Tried:** Failing such jobs after every restart would break ordinary recovery.
- **Test:** `RestoreTest.onlyARestoreFailsUnfinishedJobsFromTheFirstThatUsesOutsideData`, `restoredJobDoesNotRecreateARenamedOutsideTable`,
  `jobsThatWereQueuedInABackupCommitOutsideOnce`; `jobOfAVolumeSnapshotDoesNotRecreateARenamedOutsideTable` is expected to fail.
- **Cost:** Format 7 gains 8 bytes for each job, and a command. Moving a stopped cluster to other disks fails such jobs too.
