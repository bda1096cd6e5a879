# The log was purged before a received snapshot was synced

Found by a model in a design review (K11).

**Symptom.** By reading: a power loss during the installation could lose both.

**Cause.** Ratis renames the received file into place and purges the log without a sync.

**Fix.** `RatisStateMachine.pause`, which Ratis calls first, syncs the received files. At start, a gap between the snapshot and
the log counts as a lost log.

**Test.** `RaftNodeTest.directoriesAreSyncedAfterVotesLogWritesAndSnapshots`. No power was cut.

**Cost.** Four syncs per received snapshot.
