# An erased first coordinator elects itself while it copies the log

Found on real processes by a model that did not write the code.

- **Symptom:** After a growth from one coordinator to three, the first got an empty disk and was cut off during the copy. It answered from a stale catalog, and acknowledged a commit that was then lost.
- **Cause:** Ratis uses the last configuration of a partial log. A sole voter requests no vote, and neither does one that is adding a second, so `RejoinGuard` never saw the election.
- **Fix:** `ElectionGate` pauses elections before such an entry reaches Ratis, until the log has all that the peers reported. At a start, the rule for an old disk of a single coordinator
  now also reads the log's own entries, and covers the joint configuration.
- **Rejected:** Refusing clients: the self-elected log has a higher term, and could win later. Pausing around every request: Ratis never restarts an election that it skipped.
- **Test:** `RaftNodeTest.erasedFirstMemberDoesNotElectItselfWithAPartOfTheLog`.
- **Cost:** A start with such a partial log copies it again.
