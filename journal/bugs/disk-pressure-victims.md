# A job that did not fit the disks kept resetting or blocking others

Found by a model that did not write the code (memory-13, tops-1, tops-4).

**Symptom.** Scans that used no disk restarted at each retry of another job. A compaction without space blocked `DROP TABLE`.

**Cause.** `DiskPressurePolicy` chose its victim by rank alone, protected the oldest job for ever, and let a compaction wait with
its lock.

**Fix.** A victim has met the full disk itself or produced 1 MB. A job that did not fit alone is suspended first and displaces no
other. A compaction is refused instead of suspended, and is not submitted again for up to 32 appends.

**Test.** `ClusterSimulationTest.retriesOfAnOversizedJobSuspendNoOtherJob` and
`CompactionPolicyTest.compactionThatDidNotCommitIsNotRepeatedAfterEveryAppend`.

**Cost.** A job that once failed to fit alone waits for free space instead of making it.
