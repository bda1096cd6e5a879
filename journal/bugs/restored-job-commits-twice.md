# A job that was queued in a backup committed again after the restore

Found by a model that did not write the code (vops-7).

**Status:** fixed for every detected or declared restore. A start without `--restored` of a volume snapshot, or of a backup without an identity file (bops-2), has no possible fix and is a limit in the manual.

- **Symptom:** An insert into a directory table duplicated its rows.
- **Cause:** The commit id contained the start time, which differs after each restore. Also, a drop, a rename or an expiry removes the trace of a commit.
- **Fix:** Each data directory has a file with its own inode number and creation time, which a copy changes. If the coordinators start without a majority
  of original logs, the backup's unfinished jobs that write outside the cluster fail with `COMMIT_OUTCOME_UNKNOWN`. A commit of several steps is settled first.
  A volume snapshot keeps the inode, so it needs `cluster up --restored`. Without that, a job looks for its commit id, which now contains the submission time.
- **Tried:** Failing such jobs after every restart would break ordinary recovery. Failing a job with the last copy of its input lost those rows when a cluster was only moved,
  and the copy cannot tell whether the original has run since.
- **Held jobs:** Such a job, and each earlier running one that uses outside data, is now held: it keeps its snapshot and gets no driver until `job resume` or a cancellation. The hold is in the log, so it outlasts restarts.
  Keeping the input as a new table was not built: two Iceberg tables would share their files.
- **Why the rest has no fix:** A node that starts from a volume snapshot reads exactly what it would read after an ordinary stop at that moment. Only the outside target could tell the two apart, and in the harmful case the commit's trace there is gone.
  Holding every job after every restart would end automatic recovery. A directory without an identity file is also what an upgrade in place and the documented move of a cluster look like; file creation times would take both for backups after a copy.
- **Test:** `RestoredJobTest.onlyARestoreFailsUnfinishedJobsFromTheFirstThatUsesOutsideData`, `restoredJobDoesNotRecreateARenamedOutsideTable`,
  `jobsThatWereQueuedInABackupCommitOutsideOnce`, `RestoredInputTest.restoredJobWhoseInputWasDroppedDoesNotRecreateARenamedOutsideTable`.
  `RestoredJobTest.jobOfAVolumeSnapshotDoesNotRecreateARenamedOutsideTable` is expected to fail, and shows the limit.
- **Cost:** Format 7 gains 8 bytes for each job, and a command. Moving a stopped cluster to other disks fails such jobs too.
