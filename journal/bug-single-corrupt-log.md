# A single coordinator cannot recover a corrupt log entry

Found by reading, in a review of the manual (K8).

**Status:** open

**Symptom.** It exits. A backup or `--force-rejoin` loses the commits after the damage.

**Cause.** The entry has one copy, and its checksum only detects the damage.

**Tried.** Damage to a snapshot, a digest, the vote or the member list [is repaired](bug-empty-vote-discards-log.md) when the log suffices. Skipping
the entry would shift job ids in all later ones. A second copy of the log is what three coordinators are, also on one host.

**Test.** `RaftDirectoryTest.singleCoordinatorRecoversACorruptEntry`, expected to fail.
