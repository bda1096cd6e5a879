# A deeply nested type wrote a log entry that no coordinator could decode

Found by a model that did not write the code (history-3).

**Symptom.** After a view with 300 levels of arrays, every coordinator exited at every start.

**Cause.** Only the decoder limited the depth, and it applied the limit for untrusted messages to the log.

**Fix.** `Proposer` measures each command with the decoder's limit, so the job fails with `LIMIT_EXCEEDED`. Stored entries and
snapshots have checksums and are decoded at any depth, which opens the logs that have such an entry, and covers the extra levels
of a snapshot.

**Test.** `StateCodecTest.deepTypeIsRefusedBeforeItIsLogged` and `deepTypeThatAnEarlierReleaseLoggedIsDecoded`.

**Cost.** None.
