# A failed JDBC script changed the wrong caches

Found by a model that did not write the code.

- **Symptom:** Its `UNCACHE` took effect, but the committed clause of its multi-insert renewed no cache. `executeUpdate("UNCACHE ...")` threw, since it got a result set.
- **Cause:** The session after a failure was the state before the failed job, which has the earlier session statements and lacks the earlier clauses. A request that only freed rows ended with an empty query.
- **Fix:** `SessionResolver` applies the changes of the committed jobs to the initial views. Such a request runs no query.
- **Test:** `CachedViewTest.failedScriptLeavesTheCacheWithItsCommittedWrites` and `failedScriptKeepsTheRowsThatItWouldHaveFreed`.
- **Cost:** None measured.
