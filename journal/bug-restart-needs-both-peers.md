# With one of three coordinators down, a restart of another stops the cluster

Found by a model in a design review (K33).

**Status:** open

**Symptom.** The restarted coordinator waits for the stopped one, so no majority forms.

**Cause.** It cannot tell that its disk is current. If the disk is old, an entry that it once acknowledged may now be only on the
stopped coordinator, and the running one need never have seen it.

**Tried.** A marker of clean shutdown is also in a backup of a stopped node. Letting the running peer vouch for the process that last
used the disk fails too: that peer may have been down while a later process ran. Either would trade a wait for lost commits.
Five coordinators tolerate the case, and `--force-rejoin` lets an operator vouch for the disk.

**Test.** `RaftNodeTest.majorityCommitsAfterOneOfItsMembersRestarts`, expected to fail.
