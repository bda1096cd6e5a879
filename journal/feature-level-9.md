# Feature level 9

353a5cc7 is the first release that promises an upgrade one node at a time. The work that followed it had been written while level 8 was unreleased, and changed that level.
With it, a snapshot of 353a5cc7 would have been misread, and a mixed cluster could not have exchanged stage definitions or Raft status requests.

| Change to level 8 | Now |
|---|---|
| `DefineStage.readerHostCount` | Level 9; 0 until that is active |
| `FetchShuffleWithDictionary` | Level 9. A worker does not know the active level, and a request is built before its connection. So it uses the request once a driver has sent it a reader count |
| A flag inside Raft's status request | Removed. The schema lists do not see nested bytes, so only reading found it. A voter now sends `ANNOUNCE_VOTER` to a peer that lists only itself |
| `Progress.unfinishedJobCount` | Removed: it only selected a message of the command line |
| `ConfirmRestore`, and the time of the restore | Level 9 |
| Grants that bind a name to an external table | Ignored below level 9, as the earlier release ignores them |

A cluster that starts from a copy of a level-8 directory marks itself as restored in memory, but a level-8 snapshot omits the mark. Other options:

- Treating every level-8 cluster as restored would fail Iceberg maintenance during an ordinary upgrade.
- A fence register or a backup operation could carry it at level 8, but both are evicted.

The gap lasts until the last node is up, and leaves the protection that 353a5cc7 had.

The leader now also activates the level when a coordinator registers, instead of on its next tick, so that a new cluster accepts a level-9 backup at once.

`ReleaseCompatibilityTest` has an archive of 353a5cc7 with users, grants, a dropped database, a function, a cached view, queued jobs and pending commits.
