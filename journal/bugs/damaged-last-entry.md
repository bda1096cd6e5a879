# Damage to the last log entry passed for a torn write

Found by a model in a design review (K6).

**Symptom.** A single coordinator silently dropped an acknowledged entry with a zeroed sector.

**Cause.** The log alone cannot tell whether its last entry was ever synced.

**Fix.** `AppliedIndexFile` records each index before it is applied, and a log that ends earlier counts as lost. A single
coordinator then refuses to start; `--force-rejoin` accepts its valid entries, which replaces truncating the file by hand. The
record is not synced, so damage that coincides with a power loss seconds after the commit still passes.

**Test.** `RaftDirectoryTest.appliedEntryWithAZeroedSectorIsTruncatedOnlyWhenForced`.

**Cost.** A read and an unsynced write of 16 bytes per entry, in the new file `raft/applied-index`.
