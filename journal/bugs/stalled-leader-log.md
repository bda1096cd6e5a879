# A leader whose disk hung stopped the cluster

Found by a model that did not write the code (history-8).

**Symptom.** With the leader's file system frozen, it stayed the leader and nothing committed.

**Cause.** Ratis commits nothing beyond the leader's flushed index, but its heartbeats need no disk.

**Fix.** A member whose pending entries have not been flushed for 10 s sends no Raft requests, so the others elect a leader. It
reports the stall as its wait reason.

**Test.** `RaftNodeTest.leaderWhoseLogStallsIsReplaced`.

**Cost.** A sync of more than 10 s causes an election.
