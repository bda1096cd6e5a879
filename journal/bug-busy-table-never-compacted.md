# A table that always had a queued writer was never compacted

Found by reading, in a review of the journal (K50). A model that did not write the code found the regression (xcore-1).

**Status:** open for writers that each name their partition

**Symptom.** Its file count, and so the coordinators' heaps, grew without a bound.

**Cause.** Only the last queued writer submitted a compaction.

**Fix.** Any commit submits one if it is due, none is queued, and the last queued writer may write any partition. Later jobs wait
for that writer anyway.

**Tried.** Submitting it behind any writer made appends to one day wait for a long backfill of another, because a compaction locks
the whole table. It cannot lock less while its commit names files by their positions in the table.

**Test.** `CompactionPolicyTest.tableThatAlwaysHasAQueuedWriterIsCompacted` and `compactionIsNotQueuedBehindAWriterOfOnePartition`.
`tableThatAlwaysHasAQueuedWriterOfOnePartitionIsCompacted` is expected to fail.

**Cost.** Each commit visits the table's queued writers and its last segments.
