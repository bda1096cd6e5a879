# After a move to another disk, a queued `DROP` deleted the input of a failed job

Found by a model that did not write the code (bops-1, cops-1, dops-1, dops-2, eops-1).

- **Symptom:** An insert into a directory table failed as [unfinished in a backup](restored-job-commits-twice.md), and the later `DROP` of its source committed.
- **Cause:** A failure skips only the users of the job's target. It also releases the snapshot of a running job.
- **Fix:** All later unfinished jobs of the backup fail too. A running job whose snapshot has the last copy of stored rows resumes, and looks for its commit id.
  So do the running jobs before it; resumed alone, it overwrote their inputs.
  At first only a managed table's files were compared, which missed `DROP COLUMN` and Iceberg inputs. A dropped column, or a new snapshot of an Iceberg table in Willow's catalog, now counts; its record has a `content_id` for that.
  Counting every change of columns or Iceberg metadata was too wide.
  Queries, compactions, a job's target, unread partitions and a history that is still kept do not; they let outside writers resume needlessly.
  The manual says how to move a cluster with its jobs.
- **Test:** `RestoredJobTest.onlyARestoreFailsUnfinishedJobsFromTheFirstThatUsesOutsideData`, `RestoredInputTest.movedClusterResumesAJobWhoseInputWasDropped`, `movedClusterResumesAJobWhoseInputLostValues`,
  `restoreFailsAnOutsideWriterIfNoWriterHasLostAnInputRow`
- **Cost:** Unrelated later jobs need a retry. A job that keeps its snapshot and uses outside data is [held](restored-job-commits-twice.md) until the operator resumes or cancels it.
  A compaction of an input, or an append to an Iceberg input, cannot be told from an overwrite, so it lets the job resume too.
