# Appends to more than 512 partitions were never compacted

Found by a model that did not write the code (history-14).

**Symptom.** 34 appends to 540 partitions left 18,360 files.

**Cause.** The policy looked at the last 16,384 segments, which held fewer than 32 appends.

**Fix.** It looks at 64 times the segments of the commit, if that is more.

**Test.** `CompactionPolicyTest.appendsToManyPartitionsAreCompacted`.

**Cost.** More time on the event loop after a wide append.
