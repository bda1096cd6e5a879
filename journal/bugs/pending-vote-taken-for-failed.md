# A candidate reopened its log in the middle of an election

Found by CI: `RaftNodeTest.memberThatMissedARestoreIsRefused` and
`CommitCrashTest.frozenDriversCommitIsRefusedAfterItsSuccessorHasCommitted` failed now and then.

**Symptom.** With the leader frozen, no coordinator served requests until it resumed.

**Cause.** The [check for failed vote writes](failed-log-write.md) compared the stored term with the current one under the
server's lock. Ratis 3.3.1's `LeaderElection` locks a wrapper of the server instead, so a check during a candidate's write took it
for a failure. The node reopened its log, and then needed a report from the frozen leader to rejoin.

**Fix.** A vote write has failed only when the stored term has stayed behind for 10 s, the timeout of a stalled log.

**Test.** `RaftNodeTest.pendingVoteWriteIsNotTakenForAFailedOne` blocks the write on a FIFO.

**Cost.** A candidate whose write did fail reopens its log after 10 s instead of 100 ms.
