# A table that always had a queued writer was never compacted

Found by reading, in a review of the journal (K50).

**Symptom.** Its file count, and so the coordinators' heaps, grew without a bound.

**Cause.** Only the last queued writer submitted a compaction.

**Fix.** Any commit submits one if it is due and none is queued. It runs after the writers that precede it.

**Test.** `CompactionPolicyTest.tableThatAlwaysHasAQueuedWriterIsCompacted`.

**Cost.** Each commit visits the table's queued writers and its last segments.
