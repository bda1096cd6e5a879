# Two coordinators elect no leader after one has lost its disk

Found on real processes by a model that did not write the code.

- **Symptom:** One of two coordinators was started with an empty disk, as the manual says. Both waited for an election. With a snapshot, neither a restart nor `--force-rejoin` helped.
  The same held for a forced start of two empty disks among three.
- **Cause:** A Ratis candidate that knows of a commit discards the vote of an empty log (`LeaderElection.nonEmptyLog`). `RejoinGuard` had admitted the voter, and no majority exists without it.
- **Fix:** Once every voter has answered one status survey, the node omits its last entry from its replies to a candidate whose log is at least as recent as all in that survey. Ratis counts such a reply, as it does one from its older releases.
  Whether the vote is granted and stored is unchanged.
- **Why no acknowledged commit is lost:**
  1. The vote still passes `RejoinGuard.checkVote`. Without an operator, the guard admits a node only if every majority has an intact log, so some report has each entry that was committed with a forgotten acknowledgement.
  2. The survey follows the node's start, and covers the voters of the most recent log and those of the node's own list. The candidate is behind none of them, so by Raft's election restriction it has all those entries.
  3. A later commit has no acknowledgement from this node, whose log is still empty. Its majority therefore includes another of the candidate's voters, or the candidate, and Raft's own comparison applies.
  4. Of two voters, each commit is on both, so the intact log has all of them.
- **Not covered:** One empty and one rolled-back disk of two. No copy of the later commits is left, and the cluster now continues from the old disk, as it does with two old disks.
- **Rejected:** Counting every vote that the guard admits. An old log that names two voters could then win with an empty one while a third, added since, is down with the current log.
  So with a voter down, the vote of an empty log is still discarded.
- **Tests:** `RaftNodeTest.twoMembersElectALeaderAfterOneIsErased` and `forcedMajorityWithEmptyDisksElectsTheRemainingLog`.
- **Cost:** No format changes. The erased coordinator must run this release. The fix depends on Ratis accepting a reply without a last entry, which the tests check.
