# A job that was queued in a backup committed again after the restore

Found by a model that did not write the code (vops-7).

**Status:** open if the outside table no longer shows the commit.

- **Symptom:** An insert into a directory table duplicated its rows.
- **Cause:** The commit id contained the start time, which differs after each restore.
- **Fix:** It contains the submission time instead. A job that is older than its coordinator's process looks for that id in the directory's log.
- **Tried:** A drop, a rename or an expiry removes the trace of a commit, and a restored cluster cannot tell that it was restored.
  Failing such jobs after every restart would break ordinary recovery.
- **Test:** `RestoreTest.jobsThatWereQueuedInABackupCommitOutsideOnce`; `restoredJobDoesNotRecreateARenamedOutsideTable` is expected to fail.
- **Cost:** Format 7 gains 8 bytes for each job.
