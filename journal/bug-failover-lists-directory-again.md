# After a failover, a job reads files that have arrived in a directory since its start

Found by a model that did not write the code (K48).

**Status:** open after a replaced file, or if a listing of over 10,000 entries gains over 3,500

- **Symptom:** Another program adds a file while a job runs, and the coordinator fails. The result includes the file; without the failure it would not.
  It is the complete result for the later listing: the plan's fingerprint changes, and all earlier work is discarded.
- **Cause:** The job's first listing existed only in its driver's heap.
- **Fix:** `ExternalUse` logs a hash of each entry of each scanned directory before the first task, and a later driver lists only those entries.
  If one has been replaced or deleted, the first input no longer exists, and the job starts over on a new listing.
  Above 10,000 entries it logs a `ListingSketch`, an invertible Bloom filter of constant size. The later driver plans on the current files, decodes the difference, and plans again without the new ones.
- **Still open:** The sketch is part of every coordinator's state, and its size bounds the difference that it can decode. A new file that fails the first of those plans fails the job.
- **Considered:** Ignoring files that are newer than the job needs no space, but admits files that `mv` or `rsync -t` adds with an old time, and depends on the server's clock.
- **Test:** `ListingSketchTest`; in `IcebergCommitTest`, `jobKeepsTheFilesOfADirectoryAcrossAFailover` and `jobKeepsTheFilesOfALargeDirectoryAcrossAFailover`.
  `jobKeepsTheFilesOfALargeDirectoryThatGrowsByHalfBeforeAFailover` is expected to fail.
- **Cost:** One log entry of up to 107 KB for each job that reads a directory.
