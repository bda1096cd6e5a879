# A leader that resigns for lack of workers is elected again

**Status:** open. No fix was attempted.

Found by a model that did not write the code.

- **Symptom:** A leader that was partitioned from the workers resigned and was re-elected about once a second. Writes stalled for up to 14 s, until another coordinator won. Only the leader repairs files.
- **Cause:** `RatisMember.resignLeadership` names no successor, and Ratis 3.3.1 delays the next candidacy only of a leader that has lost its majority.
- **Possible fix:** Transfer the leadership to a named coordinator that reaches the workers.
- **Test:** `WorkerLossTest.leaderWithoutWorkersIsReplacedAlthoughItWouldWinAnElection` is expected to fail. It simulates the election's outcome, not Ratis's timeouts.
