# Coordinators with slow disks elected no leader

Found by a model that did not write the code (aops-2).

- **Symptom:** With 350 ms for each sync, nothing committed after the leader's death.
- **Cause:** A vote is answered after its syncs, which took longer than the fixed election timeout.
- **Fix:** After three terms without a commit, each further one doubles the maximum timeout, up to 8.8 s. A commit resets it.
- **Test:** `RaftNodeTest.leaderIsElectedAlthoughStoringAVoteExceedsTheElectionTimeout`
- **Cost:** Ratis has no setter, so `ElectionBackoff` sets a private field. A vote must still be answered within the 3 s of a peer call.
