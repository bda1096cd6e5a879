# A single coordinator cannot recover a corrupt log entry

Found by reading, in a review of the manual (K8).

**Status:** fixed. The loss of the disk, or damage to both copies, remains a limit.

**Symptom.** It exited. A backup or `--force-rejoin` lost the commits after the damage.

**Cause.** The entry had one copy, and its checksum only detects the damage.

**Tried.** Damage to a snapshot, a digest, the vote or the member list [is repaired](empty-vote-discards-log.md) when the log suffices. Skipping
the entry would shift job ids in all later ones. A second copy of the log is what three coordinators are, also on one host.

**Fix.** A single coordinator keeps a mirror in Ratis's file format: each entry is synced there before it is applied, and each snapshot before the log is purged.
The mirror is therefore absent or has every confirmed entry; a failed write removes it until it is [rebuilt](mirrors-made-once.md). At the start, a damaged log is quarantined and replaced by the mirror, if that passes
the same checks. Each start then copies the mirror anew from the intact log, which repairs damage to the mirror.

| Option | Assessment |
|---|---|
| Sync the mirror in the background | Saves a sync for each entry. After a power loss the mirror could be a valid prefix, and a restore from it would lose commits silently. Not built |
| Put the mirror on another disk | A restore of the cluster directory alone would meet a newer mirror, and an unmounted disk an older one. Telling them apart is what three coordinators do. Not built |
| Merge the valid entries of two damaged copies | Needs two faults between two starts. Not built |

**Cost.** A single coordinator syncs each entry twice, and stores its log and newest snapshot twice. Three or five have no mirror.

**Test.** `RaftDirectoryTest.singleCoordinatorRecoversACorruptEntry`, `corruptLogIsKeptIfItsMirrorIsCorruptToo`, `interruptedRestoreFromTheMirrorIsRepeated`,
`RaftNodeTest.singleMemberRecoversCorruptFilesFromItsMirror`.
