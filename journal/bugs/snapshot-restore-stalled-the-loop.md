# A snapshot's restore stalled the event loop and held two states

Found with `python -m scaling.coordinator_limits`, by the model that wrote [the limits](coordinator-heaps.md). No format and no command's effect has changed.
The times are from single runs on 32 cores at a load of 80 before and 120 after.

| Symptom | Cause | Fix | Before | After | Test |
|---|---|---|---|---|---|
| A restore stalls the loop | It queued all locks, and compressed all finished runs, in one turn | One step for each job or run. A job is not ready before its step | 9 to 11 s | 1.8 to 2.9 s | `StateScaleTest.noStepOfARestoreQueuesTheLocksOfSeveralJobs` |
| A follower may run out of heap | It decoded a second copy of every record beside its own lock queues | It first frees those queues, and the decoder reuses its equal schemas, definitions and jobs | 1,957 MB | 1,235 MB | `decodedSnapshotNeedsLittleHeapBesideTheStateThatItReplaces`, `discardedLocksFreeTheirHeapUntilTheNextEntry` |
| Nothing commits while 15,360 jobs over 365 tables are queued; or skipped | Cache misses in the queues' trees took 57% of the time, and finding a location's queue 18% | Sorted arrays (`SortedScopes`), and a hash map in `LocationIndex` | 13.8 s; 7.6 s of CPU | 4.9 s; 3.7 s | `LockIndexTest.sortedScopesEqualATree` checks only the results |
| Thousands of failing appends take quadratic time | Each visited the appends of all later runs | `RelatedWriters` omits those that cannot depend on it | Quadratic | Linear | `LockScaleTest.appendsOfSeparateRunsFailWithLinearWork` |

The first two rows were measured before the arrays. `LockReplayTest` still has the hash of 353a5cc7, also with a restore, or with discarded locks, before every entry.
`StateScaleTest.estimateOfLocksCoversTheirHeapUntilTheJobsEnd` now lets the estimate exceed the heap: an entry takes under 20 bytes, but counts 64, which also bounds the time to queue it.

## Rejected options

- **Building the new queues on the decoder's thread:** a follower would hold both sets of queues.
- **Clearing the whole state before the decoding:** requests would find no tables or runs meanwhile, and a failed decoding could not be undone. The next entry rebuilds the queues.
- **One queue for jobs with equal inputs:** it does not help jobs that also read a table of their own, and a run's pages would still list every lock.

## What remains

- The records of all tables and jobs are restored in one turn (`firstStepOfARestoreIsIndependentOfTheJobs`).
- Entries apply in order, so later ones wait for a large run or failure (`LockScaleTest.jobsWithEqualInputsAreQueuedIndependentlyOfTheirNumber`, `entryOfAFailureIsIndependentOfItsDependents`).
- A follower shares nothing if all its tables and queued jobs were replaced while it lagged. If both states are then at the limits, with filters that no two jobs share, they may still exceed the heap.
- Failing appends whose written locations differ from each other still visit the later ones.
