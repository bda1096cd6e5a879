# A long script could not fail over

Found by a model that did not write the code (acore-4).

- **Symptom:** After 5,000 other queries and the kill of its coordinator, a script failed as expired. Its second write committed later, and its third never ran.
- **Cause:** Each write is a run. A repeated request passes through the finished ones, and the first had been evicted.
- **Fix:** `RunRetention` skips the writes of a script that has an unfinished run, or whose run has just ended. Runs of earlier releases expire as before, so
  their logs replay unchanged. A write can still expire in the moment between two statements.
- **Test:** `ClusterStateTest.finishedWritesOfAScriptStayUntilTheScriptHasEnded`.
- **Cost:** Each running script can retain up to 5,000 runs beyond the budget.
