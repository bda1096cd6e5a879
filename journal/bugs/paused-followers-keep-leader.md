# A leader without workers keeps its jobs while its followers pause repeatedly

**Status:** open if every follower is unresponsive at least once in every 6 s.

Found by a model that did not write the code.

- **Symptom:** The leader reached no worker, and both followers were paused for 3 s in every 10 s. Its jobs and queries waited until the pauses ended.
- **Cause:** Since [an earlier fix](result-cut-after-worker-restart.md), a session's silence showed that it reaches the workers only after it had been responsive for 10 s.
- **Partial fix:** That time is 6 s, which covers one report interval and one retry of the report. A shorter time would cancel queries again when a follower returns during an outage.
  A complete fix needs reports from the coordinators that do reach the workers.
- **Test:** `WorkerLossTest.leaderWithoutWorkersResignsBetweenPausesOfItsFollowers`. `leaderWithoutWorkersResignsBetweenFrequentPausesOfItsFollowers` is expected to fail.
