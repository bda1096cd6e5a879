# A lost uncommitted entry blocked every election

Found by a model that did not write the code (history-9).

**Symptom.** Three running coordinators never elected a leader after the one with the longest log failed during a restart.

**Cause.** `RejoinGuard` kept the greatest reported entry as a bound for the life of the process.

**Fix.** A leaderless node that is behind its bound collects reports again. Sufficient ones may lower the entry, exactly as a
restart would; the terms stay, and a forced start does not relax the rule.

**Test.** `RaftNodeTest.leaderIsElectedAfterTheOnlyCopyOfAReportedEntryIsLost` and `RejoinGuardTest`.

**Cost.** None.
