# A transfer of the leadership fails in the successor's first 1.5 s

Found by a model that did not write the code, in a review of tests that had been loosened.

- **Symptom:** `RaftNodeTest.leadershipGoesToTheNamedSuccessor` failed when a third member won, and was changed to accept that.
- **Cause:** A member withholds its vote requests while the first member has its head start, also in an election that the leader had asked for.
- **Fix:** A request to take over ends the head start. A third member can still win if the successor's votes time out, so that test keeps its tolerance.
- **Test:** `RaftNodeTest.successorRequestsVotesInTheNextTermDuringTheFirstMembersHeadStart`. `replacedMembersDoNoHarmAndAnOldDiskFindsTheNewOnes` had lost its case of a removed member that lacks the last configuration, and now has both.
- **Cost:** None.
