# One damaged byte loses a single coordinator's catalog

Found on real processes by a model that did not write the code.

- **Symptom:** The start exits with `snapshot ... is corrupt`, or `--force-rejoin` keeps 9 of 20 rows. There were four ways: an attachment was damaged before its first snapshot and then mirrored; the last of three
  coordinators had no mirror before its restart, and no second copy of its attachments after it; and a disk that was full for seconds removed the mirror until the next start.
- **Cause:** Each second copy was made once, at a start or a snapshot, from a source that nothing verified.
- **Fix:** The mirrors follow the Raft configuration. The supervisor rebuilds a missing log mirror from the verified snapshot and the running log. An attachment is mirrored when it is written, and every copy is checked against its name.
  A snapshot is refused while a new file is damaged or any is missing, so the log that can write it stays. `AttachmentScrubber` repairs either copy from the other when mirroring starts, and hourly.
- **Rejected:** Rebuilding the mirror with the next snapshot: Ratis takes none without a new entry. Stopping at irreparable damage: the state in memory may be the last copy, and the file may be that of a finished run.
- **Test:** `RaftNodeTest.attachmentThatIsDamagedBeforeItsFirstSnapshotIsNotMirrored`, `lastMemberMirrorsItsLogAndAttachmentsWithoutARestart`, `mirrorIsRebuiltAfterAFailedWrite`.
- **Cost:** One more hash of each new attachment, three for a single coordinator, and one read of all of them each hour. No entry is applied while the log mirror is rebuilt.
- **Regressions:** A second model found two in the first fix. A snapshot that was refused for a damaged file was tried again after every entry, and the log grew without a bound. A failed snapshot now waits 5 s,
  [a peer replaces the file](damaged-attachment-stops-coordinator.md), and failing that one of several coordinators stops, so that its log writes the file again (`memberStopsAndReplaysItsLogIfANewAttachmentHasNoIntactCopy`).
  And a file whose write had failed on a full disk counted as [erased](erased-directory-while-running.md); it is now in use only once it is written (`memberResumesAfterAFailedWriteOfAnAttachment`).
