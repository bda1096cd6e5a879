# The host of a removed first coordinator runs as a cluster of its own

Found on real processes by a model that did not write the code.

- **Symptom:** The host was restored from the time when it had the only coordinator, which had been removed since. It gave stale answers and acknowledged commits, although all nodes could reach it.
- **Cause:** [The detection](single-coordinator-rollback.md) needs a call from a later voter, and nobody called a removed coordinator.
- **Fix:** The leader announces itself to each former member once a second. A copy waits 3 s before its first commit.
- **Test:** `RaftNodeTest.directoryOfASingleMemberStopsAlthoughThatMemberWasRemoved`.
- **Cost:** One connection attempt a second to each former address. The handshake does not reveal the token.
- **A second case:** A copy from the time when the later leader was still joining listed it, and so ignored its calls. A leader's request from a joining member now proves the rollback too. Its other requests do not: it can
  have a configuration that the only voter lost in a crash. `RaftNodeTest.onlyVoterStopsForAnUnknownVoterOrAJoiningLeaderButNotForARemovedMember`.
