# A leader that resigns for lack of workers is elected again

**Status:** fixed

Found by a model that did not write the code.

- **Symptom:** A leader that was partitioned from the workers resigned and was re-elected about once a second. Writes stalled for up to 14 s, until another coordinator won. Only the leader repairs files.
- **Cause:** The resignation named no successor, and Ratis 3.3.1 delays the next candidacy only of a leader that has lost its majority.
- **Fix:** The leader transfers the leadership to a named coordinator that reaches the workers. Ratis brings that one up to date and has it start an election at once. A failed transfer is repeated on the next tick.
- **Test:** `WorkerLossTest.leaderWithoutWorkersIsReplacedAlthoughItWouldWinAnElection` simulates the election's outcome. `RaftNodeTest.leadershipGoesToTheNamedSuccessor` runs Ratis.
