# Each job scanned the lock queue of its table

Found by a model that did not write the code.

- **Symptom:** One failed job with 20,000 writers of a table's partitions and 20,000 readers of them stopped the cluster for over six minutes.
  A run of 9,000 such writers of a directory table and 9,000 readers of the partitions' paths was not queued after 288 s.
- **Cause:** `TableLocks.findSuccessors`, `LocationOrdering.selectWriters` and `RetrySelection.checkWriterOrder` compared each job with all writers or readers of its table.
  By reading, three more paths were quadratic: each failed writer listed every reader of the whole table, `findBlocker` visited the queue of every partition's path for each job of the table,
  and the ordering copied all earlier writers for each reader of the table.
- **Fix:** `ScopeIndex` groups jobs by their ranges in the columns of a search. A `LockQueue` builds it at its first search, so a night without failures needs no more heap.
  A job that is already being skipped leaves the index. `LocationQueues` keeps the union of the queues beneath a directory that has more than eight.
- **Result:** The skipping takes 4 s of the event loop's CPU time, including the submission. The second run is queued after 8 s.
  With 120,000 dependents and three coordinators on an overloaded machine, the cancellation took 11 s, and the longest turn 0.5 s.
- **Replay:** No result changes. `LockIndexTest` compares each index with a scan. `LockReplayTest` hashes the states, errors and blockers of 40 random logs; its constant comes from the jars of 353a5cc7.
- **Tests:** `StateScaleTest.dependentsAreSkippedWithLinearWork`, `LockScaleTest`, `LocationOrderingScaleTest`.
- **Rejected:** An index of single columns leaves 200 candidates for each job of 200 days and 200 tenants. A tree of bounds in id order prunes nothing, since `tenant_10` is listed before `tenant_2`.
  An index alone does not help readers of the whole table: there the result itself was quadratic.
- **Cost:** About 300 bytes for each queued job of a table after one of its writers has failed, for up to five indexes.
- **Remaining:** [A later fix](snapshot-restore-stalled-the-loop.md) covers other runs' appends. Ranges of words and of quoted digits are compared one by one.
