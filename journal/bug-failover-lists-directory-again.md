# After a failover, a job reads files that have arrived in a directory since its start

Found by a model that did not write the code (K48).

**Status:** open

- **Symptom:** Another program adds a file while a job runs, and the coordinator fails. The result includes the file; without the failure it would not.
  It is the complete result for the later listing: the plan's fingerprint changes, and all earlier work is discarded.
- **Cause:** The log has no listing. The job's first one exists only in its driver's heap.
- **Considered:** Logging the listing, which takes 8 bytes per file in one entry and in every snapshot, for up to ten million files per job.
  Ignoring files that are newer than the job loses files that `mv` or `rsync -t` adds with an old time, and depends on the server's clock.
  Failing on a changed fingerprint would fail every job on a directory that is being filled. None restores a file that was replaced.
- **Test:** `IcebergCommitTest#jobKeepsTheFilesOfADirectoryAcrossAFailover`, expected to fail.
