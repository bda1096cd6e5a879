# A coordinator that missed a restore could undo later commits

Found by a model that did not write the code (tops-6).

**Symptom.** It was listed as up but answered nothing. After the next restart, its abandoned log could win the election.

**Cause.** A restored log reuses the terms and indexes of the one that it replaces, and the rejoin compared only those.

**Fix.** Each node records, for its last 128 terms, the indexes that it applied and a hash of the first entry, and reports them
when a peer rejoins. A log that contradicts a node's own counts as lost, and a node that a majority contradicts waits, even if
forced. A node that returns before the restored cluster has applied anything [waits too](overlooked-coordinator-undoes-restore.md).

**Test.** `RaftNodeTest.memberThatMissedARestoreIsRefused`.

**Cost.** Up to 3.6 KB in `raft/applied-index` and in a status report.
