# Feature level 9

353a5cc7 is the first release that promises an upgrade one node at a time. The work that followed it had been written while level 8 was unreleased, and changed that level.
With it, a snapshot of 353a5cc7 would have been misread, and a mixed cluster could not have exchanged stage definitions or Raft status requests.

| Change to level 8 | Now |
|---|---|
| `DefineStage.readerHostCount` | Level 9; 0 until that is active |
| `FetchShuffleWithDictionary` | Level 9. A worker does not know the active level, and a request is built before its connection. So it uses the request once a driver has sent it a reader count |
| A flag inside Raft's status request | Removed. The schema lists do not see nested bytes, so only reading found it. A voter now sends `ANNOUNCE_VOTER` to a peer that lists only itself |
| `Progress.unfinishedJobCount` | Removed: it only selected a message of the command line |
| `ConfirmRestore`, and the time of the restore | Removed; both are epochs of the catalog's history, which level 8 has |
| Grants that bind a name to an external table | Ignored below level 9, as the earlier release ignores them |

The first attempt kept the restore in two level-9 components, and set them on the heap at level 8 too, since no command depends on them. A tester broke that twice within minutes:

- A copy without one of its workers stays at level 8. After a snapshot and a restart it expired the original's backups and Iceberg snapshots.
- In a cluster that 353a5cc7 had restored, a replica that replayed the restore was marked and one with a later snapshot was not, for good.

Treating every level-8 cluster as restored would fail Iceberg maintenance during an upgrade, and fence registers and backup operations are evicted. Epochs are permanent,
have a random id and record the next job id. So a restore and its confirmation each log an epoch with a tag in its id. A start has the same tag with a probability of 2^-32.

The leader now also activates the level when a coordinator registers, instead of on its next tick, so that a new cluster accepts a level-9 backup at once.

`ReleaseCompatibilityTest` has an archive of 353a5cc7 with users, grants, a dropped database, a function, a cached view, queued jobs and pending commits.

A committed job keeps the locations that it locked for writing (`Job.writes`), for [retries of cached views](bugs/retry-stores-cache-again.md#recorded-locations). Below level 9 the component is null, which means unknown.

Two events from workers are also of level 9: [`TransfersStalled`](slow-links.md) and [`HostProcessors`](overloaded-hosts.md). A worker omits them on a connection of level 8, and neither changes replicated state.
