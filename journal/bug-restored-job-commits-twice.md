# A job that was queued in a backup committed again after the restore

Found by a model that did not write the code (vops-7).

**Status:** open for a start without `--restored` of a volume snapshot, or of a backup of an earlier release (bops-2). The latter has no identity file, so it looks like an upgrade in place, whose jobs must resume.
Also open after a detected restore, for the [running jobs that resume](bug-restore-releases-later-writers.md) because one has the last copy of its input.

- **Symptom:** An insert into a directory table duplicated its rows.
- **Cause:** The commit id contained the start time, which differs after each restore. Also, a drop, a rename or an expiry removes the trace of a commit.
- **Fix:** Each data directory has a file with its own inode number and creation time, which a copy changes. If the coordinators start without a majority
  of original logs, the backup's unfinished jobs that write outside the cluster fail with `COMMIT_OUTCOME_UNKNOWN`. A commit of several steps is settled first.
  A volume snapshot keeps the inode, so it needs `cluster up --restored`. Without that, a job looks for its commit id, which now contains the submission time.
- **Tried:** Failing such jobs after every restart would break ordinary recovery. Failing a job with the last copy of its input lost those rows when a cluster was only moved,
  and the copy cannot tell whether the original has run since. A fix would have to keep that input as a table, or hold the job for the operator.
- **Test:** `RestoreTest.onlyARestoreFailsUnfinishedJobsFromTheFirstThatUsesOutsideData`, `restoredJobDoesNotRecreateARenamedOutsideTable`,
  `jobsThatWereQueuedInABackupCommitOutsideOnce`; `jobOfAVolumeSnapshotDoesNotRecreateARenamedOutsideTable` and
  `restoredJobWhoseInputWasDroppedDoesNotRecreateARenamedOutsideTable` are expected to fail.
- **Cost:** Format 7 gains 8 bytes for each job, and a command. Moving a stopped cluster to other disks fails such jobs too.
