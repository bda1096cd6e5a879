# A busy table was never compacted, or its compaction made unrelated jobs wait

Found by reading, in a review of the journal (K50). Models that did not write the code found the waits (xcore-1, ystore-3).

**Symptom.** The file count of a table that always had a queued writer grew without a bound. Appends to one day waited for a
compaction that waited for a long job on another. By reading: a reader behind a compaction was not skipped when an earlier writer failed.

**Cause.** A compaction locked the whole table as a writer, because its commit named files by their positions in the current version.

**Fix.** Its commit names the files of the version that it read, keeps later appends after them, and has no effect if one was
overwritten. So only writers of the whole table wait for it, and they wait for every earlier job anyway. Any commit submits one if it is due.

**Tried.** Submitting it only behind certain writers. Queued readers and cancellations defeated each such rule.

**Test.** `CompactionPolicyTest`, from `tableThatAlwaysHasAQueuedWriterIsCompacted` on.

**Cost.** Format 7 gains `CatalogChange.MergeFiles`. A compaction that loses against an overwrite is wasted.
