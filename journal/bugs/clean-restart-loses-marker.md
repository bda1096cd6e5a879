# With one coordinator down, a clean restart of another still stops the cluster

Found on real processes by a model that did not write the code. CI had the same symptom in `RecoveryTest.coordinatorRestartsWhileAnotherIsDown`, without a log that shows which cause it was.

**Symptom.** `Cannot verify its log: coordinator-3 does not answer`, after a clean stop.

| Cause | Fix |
|---|---|
| No marker was written unless a peer answered within 3 s | The last peer that was heard is the fallback. Safety never depended on the answer: a witness confirms only what it has recorded |
| The marker was written after Ratis's close and with a sync, within 9 s | The member first stops answering and calling its peers, so its disk has all that it acknowledged. It then writes the marker, unsynced, and closes Ratis last |
| A start deleted the marker at once, and wrote none until it had caught up | The marker stays until the member rejoins, and a witnessed start writes a new one |
| The shutdown hook was installed after the start | It is installed before, and a failed start closes the log too |
| A forced start could miss the witness, which later confirmed an older snapshot of the disk | A member repeats its status request until every voter has recorded it |

**Rejected.** A marker that lists every start since the clean stop: a volume snapshot that is taken during one of them would be confirmed after that start has committed.

**No possible fix.** A witness that has restarted knows nothing, and its own disk may be old. A witness that is cut off for the whole life of a forced start receives exactly what it would without that start.

**Test.** `RaftNodeTest.memberRestartsAlthoughItsWitnessDidNotAnswerAtItsShutdown`, `memberRestartsAfterAStartThatEndedBeforeItCaughtUp`, `witnessLearnsOfAForcedStartThatItMissed`.

**Cost.** One connection attempt a second to a peer that has been down since the start.
