# Iceberg tables

## Problem

Jobs could write only to Willow's private store, while the first user's pipelines share tables with Spark. A commit to
another catalog cannot be part of a Raft entry, so the old argument for exactly one commit no longer held.

## Exactly one commit to an outside catalog

| Option | Result |
|---|---|
| Retry after `CommitStateUnknownException` | Duplicates the files (feasibility test) |
| Look for the job's id in the history, then retry | Duplicates them too: the old driver's request can arrive after the check, and its library rebases |
| Refuse in `validateWith` if an ancestor has the job's id | One commit among racing drivers. But it fails once that snapshot has expired, and a job reported as failed or cancelled can still commit later. Rejected by argument |
| **Log each attempt after loading its base; fence by moving the branch** | Chosen |

The catalog's compare-and-set on `main` is the only atomic primitive. An attempt loads its base and then logs itself, which
only the current driver can do. A resumed driver therefore holds at most one request, against an old base, and cannot
rebase. Recovery commits an empty snapshot and then looks for the job's id; after that the answer is final. The id is also
a table property, for the case that another engine expires the snapshot in between. The cost is one log entry per attempt.

The simulation runs the production driver against a model catalog with late requests and lost replies. With the fence
removed it finds a commit after its job's end, so the invariant can fail.

A first version treated every exception as unknown. A catalog that answers 403 would then have refused the fence too, and
the job could never have ended. A definite refusal now clears the attempt, after a check that it was not a proxy's
repetition of a successful request.

### Definitions

A delayed `ALTER` could undo a later one, and a delayed `DROP` could remove the next table of that name.

| Request | Fence |
|---|---|
| `ALTER` and the procedures | It also requires that `main` has not moved. The library has no option for that, so a proxy of its client adds the requirement |
| `DROP`, rename | The protocol has no precondition. The table first moves to a name of the attempt's own; recovery finishes from there, or occupies that name with an empty table. Between the two steps of a rename, neither name exists. If the catalog refuses renames, the request is sent directly and unfenced |
| `CREATE` | Only the table's existence. **Not solved:** a request that arrives after its retry *and* a later `DROP` recreates the table |

Creating under a temporary name would close that case. It was rejected because every table's location would carry that name, and `CREATE`
would need renames. Waiting for a timeout does not stop a frozen process, and few catalogs accept idempotency keys.

In Willow's own catalog the pointer swap is a log entry that is fenced by the epoch, so nothing is ever in doubt.

## Reading

- **Field ids** are resolved on the worker by renaming the footer's column tree, so the scanner is unchanged. Resolving
  them on the coordinator would need every footer. A struct whose fields were all added later has no leaf to tell where
  it is NULL; the reader decodes a dropped field for its levels.
- **Footers.** A day of 27,398 files cannot be planned from footers within a second. Above 512 files, or below 8 MB on S3, a file is one split that
  is sized from the eight largest files of the first page.
- **Position deletes and deletion vectors** become one bitmap in the pool, applied before the filter, so that a deleted
  row cannot raise an error. The Roaring library would hold the vector on a 32 MB heap; streaming its format takes 60 lines.
- **Equality deletes** are anti joins, which already spill. A hash set in the scan would have needed its own spilling.

## Row changes

Copy-on-write in two plans: one finds the affected files, and the other rewrites them. One plan with marker rows would
have scanned and sized the whole table twice, and merge-on-read would have given managed tables delete files too. The
first plan runs as a query job of its own on the parent's snapshot, so the driver needed no second phase. The price is
that a change to 1% of the rows in every file rewrites the table.

## Commit cost

`bin/bench large-table iceberg`, 365 days of 27,398 files with metrics for 11 columns, in one JVM with a 4 GB heap.

| Version | Append one day | Machine |
|---|---|---|
| The library's merging append, default gzip level | About 12 s each; stopped after 11 days | Load 40 on 24 cores |
| Fast append, no merging, gzip level 1 | Median 693 ms, maximum 6.5 s | Load 80 |

The two changes were not measured apart; the stacks of the first run were all in `ManifestMergeManager`. The wrong guess
was that merging touches only small manifests: every bin without the newest manifest is merged on each commit. Willow now
turns it off for its own commit, inside the transaction so that the table's properties stay, and merges manifests below
64 KB itself once there are 100. In the second run, replacing one day took a median of 2.5 s and planning one 0.6 s
(maximum 1.6 s), with 60 MB of heap. No event loop turn took more than 5 ms of CPU, but one lasted 4.9 s while the table was
filled, for a cause that was not found.

That turn was an allocation stall. The library holds every `DataFile` until it commits, each with five hash maps, and ZGC took 60% of the
CPU time. The maps are now views of arrays. On a virtual machine of 8 cores, one profiled run each:

| Metrics | Append, median and maximum | Replace | Slowest turn | CPU s |
|---|---|---|---|---|
| Hash maps | 604 and 6,723 ms | 1,299 and 2,818 ms | 4,445 ms | 1,174 |
| Arrays | 382 and 2,248 ms | 754 and 1,234 ms | 21 ms | 471 |

Single turns of 84 to 226 ms of CPU remained, also with a managed table. They vanish with `-Xms4g -XX:+AlwaysPreTouch`, so they are the
virtual machine's first touch of memory. [Results](results.md#the-lake) has the runs with those options.

## Checks with other engines

`bench/lake/check_iceberg.py` lets Willow, Spark 4.1.2 (Iceberg 1.12.0) and pyiceberg take turns on one table, in format
versions 2 and 3, with Spark in both write modes. pyarrow aborts on some tables with a map column, including those that
Willow never wrote; the script counts those steps and skips only pyiceberg's comparison. Seeds 0 to 4 and 100 to 111, about 330
statements, showed no difference; pyarrow aborted five times.

`CommitCrashTest` with `-Dwillow.crash.all` passes its 36 Iceberg cases: nine steps, before and after, one node or all. In the
first run, the ninth case hung with the leader's event loop stopped. All replicas reach that breakpoint, so the debugger
probably left it suspended; there is no thread dump to prove it. The test now resumes such threads before it detaches, and
the 28 cases from that one on passed.

`faults.run --ledger iceberg` (seed 5, 12 faults, 139 commits, 270 reads) found no violation.

Faults that the cluster tests found: the driver waited for two replicas of files outside the cluster and restarted their
tasks forever, and Hive's rule that an empty string is the NULL partition must not apply here.

**Expiry lost data.** Seed 1601 left a table unreadable. Spark writes several deletion vectors into one Puffin file, and the library's
incremental cleanup deletes the file of every deleted entry. Willow now takes the library's list as a proposal, and deletes only what no
remaining snapshot references. That reads all manifests. A first version compared file names alone, and so spared the equally named files of
other jobs.

**Spark as a concurrent writer.** `faults.run_tables --runtime-jar` lets Spark and Willow change one table under faults, beside compaction
and expiry. A statement that fails for a conflict is repeated, so a failure that did commit shows as a wrong amount. Seed 161 passed. Seeds 162 to 164
first stopped with an error of the harness: Willow's compaction lost a conflict, and the `MERGE` queued behind it was skipped, as documented.
The harness now repeats that too.

**A later job overtook an earlier reader.** Seed 162 then gave a wrong amount after coordinators were killed. The log pins no snapshot of a table in a REST
catalog, and a backfill had read a day after a later job overwrote it; that order reproduces the wrong number exactly. As for directories, a commit now waits
until the earlier writing jobs that read its rows have ended. Seeds 162 to 167 pass with that, with 16 faults each. The simulation does not model this order.
