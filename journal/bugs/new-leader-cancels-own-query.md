# A new leader cancelled its own query during a worker outage

Found by a model that did not write the code.

- **Symptom:** Half of the workers were down, and the leader failed as a follower returned from a pause. The new leader cancelled its own query and resigned repeatedly.
- **Cause:** Only the leader observes who is responsive. The new one took the follower's missing reports as proof that it reached every worker.
- **Fix:** `WorkerReachability` treats every session as just returned if it has not compared them for 4 s. A reset at every election would make a [re-elected leader](resigned-leader-reelected.md) wait again each time.
- **Test:** `WorkerLossTest.queryOutlivesAnElectionAsAFollowerReturnsDuringAnOutage`.
- **Cost:** For its first 6 s, a leader moves no jobs from a coordinator that reaches too few workers.
