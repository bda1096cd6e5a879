# With one of three coordinators down, a restart of another stops the cluster

Found by a model in a design review (K33).

**Status:** fixed for a clean stop. After a crash nothing shows that the disk is current, which remains a limit.

**Symptom.** The restarted coordinator waits for the stopped one, so no majority forms.

**Cause.** It cannot tell that its disk is current. If the disk is old, an entry that it once acknowledged may now be only on the
stopped coordinator, and the running one need never have seen it.

**Tried.** A marker of clean shutdown is also in a backup of a stopped node. Letting the running peer vouch for the process that last
used the disk fails too: that peer may have been down while a later process ran. Either would trade a wait for lost commits.
Five coordinators tolerate the case, and `--force-rejoin` lets an operator vouch for the disk.

**Fix.** The two together suffice, if the peer vouches only from memory. Each start has a random incarnation, which a clean stop writes to the disk once the log has caught up and is closed.
The marker also names a witness: the first peer that answers a last status request. A start takes part only once both peers or its marker's witness have answered, so the witness sees the next start that takes part. If the incarnation on the disk is the
last but one that the witness has seen, no process ran in between, and even a snapshot of that disk is current. A crash leaves no marker, since a snapshot of a running node would have it too.

The first version let either peer vouch, on the ground that every start asks both. The fix itself had ended that: with A cut off, C vouched for B, and the two committed.
After C failed and B's disk was rolled back to the clean stop, A vouched for the same marker, and A and B formed a majority without those commits.
The price of one witness is that B waits if exactly that peer fails while B is stopped.

A start with `--force-rejoin` can avoid one peer. If that peer later vouches for an older snapshot of the disk, while the third is down, it is wrong. That takes a partition, a forced start and a rollback together.

The fix then failed in 3 of 10 restarts on overloaded cores. Closing the log ended its supervisor, which the main thread took for a fatal error at its next check, once a second, and halted the process before the marker was written.
The timeouts of the witness and of the close were the first suspects; they took at most 0.2 s.

[Later fixes](clean-restart-loses-marker.md) cover a slow witness, an interrupted start and the forced start.

**Cost.** A coordinator closes its log on SIGTERM, for at most 9 s.

**Test.** `RaftNodeTest.majorityCommitsAfterOneOfItsMembersRestarts`, `cleanlyStoppedDiskIsNotTrustedOnceALaterIncarnationHasRun`, `peerThatMissedAnIncarnationDoesNotVouchForAnOlderDisk`, `RecoveryTest.coordinatorRestartsWhileAnotherIsDown`.
