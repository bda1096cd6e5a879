# Plain use exhausted the heaps of all coordinators

Found by a model that did not write the code (stress-2, catalog-1 to 4, and a review of the design).
Admission counted SQL text, but not what a job or a table holds. No stored format and no command's effect has changed.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 60,000 jobs over a view of 365 tables crashed all coordinators, and again at each start | Each job had its own copy of every name, and nothing counted its locks | `LockPool` shares equal names, lists, scopes and locations. `JobLockLimit` refuses a run while it is ordered, or before it is logged | `StateScaleTest.queuedJobsShareTheInputsOfAView`, `CoordinatorLimitsTest.locksOfQueuedJobsAreLimited` |
| Tables with history ran in half of the heap, but their snapshot could not be decoded | Each version had a list of up to 100 ids, which only a running process shared | Versions have ranges of one array (`VersionHistory`). `SnapshotCompactor` restores all sharing record by record, during the decoding | `StateScaleTest.decodedHistoryIsLinearInItsLength` |
| Running jobs over tables with history crashed all coordinators | Each job, and its planner again, had a map entry for each version of each input | `VersionMap` derives those entries from shared lists | `StateScaleTest.runningJobsShareTheHistoryOfTheirInputs` |
| Tables filled the heap, and then none could be dropped | 10.5 KB for each table of 100 columns, without a limit | Equal schemas are shared (`DefinitionPool`), and `CatalogLimit` refuses a job that adds to a full catalog before it starts | `StateScaleTest.tablesShareEqualSchemas`, `estimateOfTablesCoversTheirHeapAfterARestore`, `CatalogLimitTest` |
| `table list` or JDBC's metadata crashed one coordinator after another | One reply had every column of every table, in three copies | The reply is streamed. Clients send a pattern, and omit the columns where they can | `RequestScaleTest.tableListDescribesOneTableAtATime` |
| A worker's listing, or a large drop, kept most manifests on the leader's heap (by reading) | `BlockInventory` referenced them | It keeps ids, and leaves the deletions beyond 200,000 files to the next listings | `BlockInventoryTest` |
| A replay, or a busy event loop, held all decoded entries (by reading) | Raft's thread queued them without a bound | It waits at 2 MB of compressed entries (`ApplyBacklog`) | `ApplyBacklogTest` |
| A follower might never catch up by snapshots (by reading) | Each transfer hashed all of its files again, and the leader could delete a file that it was sending | A verification lasts ten minutes while the file's size and time stay; the sender retains its files | `AttachmentTransferTest` |

Three tests that were expected to fail were replaced, because they assumed another fix: one counted the instances of keys that are now derived, one required
definitions to leave the heap, and one a bounded reply. The new ones measure the live heap, or the allocation of the request.

## Options

- **Definitions as bytes, or in the catalog's store:** 1.5 KB or less for each table. A snapshot of level 8 still has every definition, and its codec keeps each distinct
  schema until the end, so the decoding would have needed the old 10.5 KB. That needs a new format, and was not built.
- **Weak interners in the records' constructors:** they would also have hashed every version's schema on the event loop for each snapshot. A hook in the decoder costs nothing there.
- **Pages of the table list:** an earlier client would have taken the first page for the whole list. A stream also lists one consistent state.
- **Counting the versions that exist:** a full catalog would have had to refuse commits of rows. A table first counted with all versions that it may keep instead, which [lost tables](catalog-limit-lost-a-dropped-table.md) and was undone.

## At the limits

`python -m scaling.coordinator_limits` with three coordinators and the default heap, once, on 32 cores at a load of 80:

| Phase | Result | Longest turn |
|---|---|---|
| Create tables of 100 columns, each with its own schema | Refused from about 41,400 | 0.07 s |
| Queue jobs over a view of 365 tables | 20,625 accepted; the last refusal took 1.5 s. One request got status 503 | 0.4 s |
| Queue jobs over one table | 103,125 more accepted | Below 0.05 s |
| A follower installs a snapshot beside its old state | No crash or full collection, but 1,957 of 2,048 MB were in use after a young collection; the others stayed below 1,130 | 9.8 s |
| Kill the leader; kill all coordinators | All answer after 22 s; after 29 s | 9.0 s; 11.0 s |
| Cancel the job on which all others depend | They are skipped within 12 s | 0.45 s |

So the target of one second is missed wherever a snapshot is restored. That queues 7.6 million locks in one turn, and queuing a run delays later entries likewise.
Skipping a redundant removal for each lock, and the search of empty queues, gained nothing measurable and was dropped. Jobs with equal inputs would have to share one queue.
The benchmark does not reach the limits on SQL text, finished jobs or run ids, and few of its jobs run.

A cluster of 353a5cc7 with a heap of 512 MB, 14,000 such tables and 6,200 such jobs, which is above both new limits, opened with this release. It refused a new table, and
ran an insert, cancellations and drops.

## Costs and what remains

- A run above the limit of locks is refused, where 353a5cc7 ran it if it happened to fit: from about 22,000 jobs over 365 tables with the default heap.
- The limits are checked before proposing. So each coordinator can accept one limit's worth of locks at the same instant, and the jobs that are running when the catalog becomes full still commit.
- The estimate of a version assumes one page of files. Further pages take about 150 bytes for each 128 segments, and are not counted.
- A snapshot still has an entry for each version of each input of each running job, so it is written and read more slowly while thousands of such jobs run.
