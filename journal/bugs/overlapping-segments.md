# Overlapping log segments made a coordinator delete its log

Found by a model that did not write the code (uops-2).

**Symptom.** After a backup was copied over a stopped cluster directory, every coordinator deleted its earlier segments and exited.

**Cause.** `RaftDirectory.prepareSegments` took any two segments that were not consecutive for a gap that the snapshot covers.

**Fix.** A segment that is a prefix of another is quarantined, an open segment that others follow is closed, and a vote from before
the log's last term counts as lost. The cluster continues with its current catalog. Any other overlap counts as a lost log, and
all segments are copied to the quarantine first.

**Test.** `RaftNodeTest.backupThatIsCopiedOverTheDirectoriesLosesNoCommit` and `RaftDirectoryTest.overlappingSegmentsAreReportedAndKept`.

**Cost.** None.
