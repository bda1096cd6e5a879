# After a move to another disk, a queued `DROP` deleted the input of a failed job

Found by a model that did not write the code (bops-1).

- **Symptom:** An insert into a directory table failed as [unfinished in a backup](bug-restored-job-commits-twice.md), and the later `DROP` of its source committed.
- **Cause:** A failure skips only the users of the job's target.
- **Fix:** All later unfinished jobs of the backup fail too. The manual says how to move a cluster with its jobs.
- **Test:** `RestoreTest.onlyARestoreFailsUnfinishedJobsFromTheFirstThatUsesOutsideData`
- **Cost:** Unrelated later jobs need a retry. As with any failure of a running job, an input that was dropped during its run is gone.
