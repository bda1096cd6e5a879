# A full disk published an empty snapshot that prevented every start

Found by a model that did not write the code (memory-1, history-12).

**Symptom.** Every coordinator exited at start with `BufferUnderflowException`.

**Cause.** Closing Ratis's `AtomicFileOutputStream` after a failed write publishes the file, and a snapshot without a digest was
loaded unverified.

**Fix.** Snapshots and digests are aborted on failure. At start, a snapshot that no digest confirms is decoded. If that succeeds
it gets a new digest; otherwise it is quarantined, and the node continues from the previous snapshot if the log covers the
difference.

**Test.** `RaftNodeTest.fileThatAFullDiskEmptiedOnEveryMemberLosesNoCommit`.

**Cost.** One more decoding of an unconfirmed snapshot.
