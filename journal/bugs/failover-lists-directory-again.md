# After a failover, a job reads files that have arrived in a directory since its start

Found by a model that did not write the code (K48).

**Status:** fixed; no fix is possible for a file that was replaced, whose first content is gone

- **Symptom:** Another program adds a file while a job runs, and the coordinator fails. The result includes the file; without the failure it would not.
  It is the complete result for the later listing: the plan's fingerprint changes, and all earlier work is discarded.
- **Cause:** The job's first listing existed only in its driver's heap.
- **Fix:** `ExternalUse` logs a hash of each entry of each scanned directory before the first task, and a later driver lists only those entries.
  If one has been replaced or deleted, the first input no longer exists, and the job starts over on a new listing.
- **First attempt for large listings:** Above 10,000 entries the driver logged an invertible Bloom filter of 107 KB. It decoded at most about 3,500 new entries,
  and needed a first plan over the new files, which could fail the job. It was removed; a running job that has one starts over after the upgrade.
- **Large listings now:** `StageListings` logs the hashes in parts of 128 KB, which take effect together with the next `SetExternalUse`. A failover between two parts
  therefore leaves the previous listing whole. The layouts follow in the log, so no work of a driver is adopted before its listing is complete.
- **Limit:** The hashes are on every coordinator's heap, at 10.7 bytes per file. Without a bound, 4,096 running jobs over one directory of 100,000 files would take 4.4 GB.
  A listing above 128 KB is not logged if the running jobs would then exceed 32 MB. Such a job starts over after a failover, as for a replaced file: the plan's fingerprint
  covers the location, length and version of every file, and a new fingerprint discards all layouts, and with them all task outputs.
- **Considered:** Ignoring files that are newer than the job needs no space, but admits files that `mv` or `rsync -t` adds with an old time, and depends on the server's clock.
- **Test:** In `IcebergCommitTest`, `jobKeepsTheFilesOfALargeDirectoryThatGrowsByHalfBeforeAFailover` (now 15,000 files, to need two parts) and the three before it;
  `ClusterStateTest.stagedListingsTakeEffectOnlyTogetherAndForTheirDriver`. The limit of 32 MB has no test.
