# A replaced coordinator that missed a restore could still undo later commits

Found by a model that did not write the code (uops-5), around [an earlier fix](coordinator-misses-restore.md).

**Symptom.** Its abandoned log replaced that of the four restored coordinators.

**Cause.** It had received a snapshot, so its applied history began after the index at which the two logs diverge, and
contradicted nothing.

**Fix.** A snapshot arrives with the leader's applied history, which the node adopts up to the snapshot's index. Refusing any node
that has applied more than all others would be wrong: with three coordinators, one old disk and one lagging node look the same.
The history covers only 128 terms, so a node that is further ahead of a majority than that waits for an operator.

**Test.** `RaftNodeTest.memberThatMissedARestoreIsRefused`, with an erased member, and
`RejoinGuardTest.memberThatIsFarAheadOfAMajorityNeedsAnOperator`.

**Cost.** Up to 3.6 KB with each chunk of a snapshot.
