# After a failover, a job reads files that have arrived in a directory since its start

Found by a model that did not write the code (K48).

**Status:** open for jobs that list more than 10,000 entries

- **Symptom:** Another program adds a file while a job runs, and the coordinator fails. The result includes the file; without the failure it would not.
  It is the complete result for the later listing: the plan's fingerprint changes, and all earlier work is discarded.
- **Cause:** The job's first listing existed only in its driver's heap.
- **Fix:** `ExternalUse` logs a hash of each entry of each scanned directory before the first task, and a later driver lists only those entries.
  If one has been replaced or deleted, the first input no longer exists, and the job starts over on a new listing.
- **Still open:** The hashes are part of every coordinator's state, so a larger listing is not logged. Ignoring files that are newer than the job
  needs no space, but admits files that `mv` or `rsync -t` adds with an old time, and depends on the server's clock.
- **Test:** `IcebergCommitTest#jobKeepsTheFilesOfADirectoryAcrossAFailover`; `#jobKeepsTheFilesOfALargeDirectoryAcrossAFailover` is expected to fail.
- **Cost:** One log entry of up to 107 KB for each job that reads a directory.
