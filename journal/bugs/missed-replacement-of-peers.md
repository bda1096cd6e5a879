# A coordinator that was down while both peers were replaced never rejoins

Found on real processes by a model that did not write the code.

- **Symptom:** It waited for two coordinators that had been removed, although the leader kept calling it.
- **Cause:** It asked only the peers that its own files name.
- **Fix:** Ratis's requests already carry the ids and addresses of the voters. A waiting member adds them to its survey, in which the most recent log decides who votes. The protocol is unchanged.
- **Test:** `RaftNodeTest.memberThatMissedTheReplacementOfBothPeersRejoins`.
- **Cost:** None.
