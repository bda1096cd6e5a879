# Users and privileges

## Problem

One token could read and drop everything, and no report named a submitter, so no site could give a cluster to a second team. Five clients reach
tables (command line, REST, JDBC, Spark Connect, web UI), and a statement reaches them through views, functions, paths, `LOCATION`s and table
properties. A revoked token had to stop within 5 s even behind a partition, and a night of 60,000 jobs was not to get slower.

## Where the check is

| Option | Verdict |
|---|---|
| At submission, on a job's summary of inputs and target | Rejected as the check. Views and tables may be defined by earlier jobs of the same run, and the summary has no properties or jars |
| On the optimized plan's scans | Rejected. `DESCRIBE`, constant folding and pruned branches show schemas and statistics without a scan |
| In the binder's lookups (`SnapshotContext`), and once per statement (`StatementAuthorizer`) | Chosen. Every client and `willow check` pass through them. A kind of statement or a route that nobody has classified needs the administrator |

The first design had only that check. But a failed writer skips the queued readers of *other* runs, and a queued one delays them, so a stranger's denied
`INSERT` could have skipped another team's night. `SubmissionAuthorizer` therefore fails such a job in the entry that submits it, when no later job exists yet.
It only refuses; the binder still decides.

Views and functions use their caller's privileges. With the definer's, a view could share some rows of a table, but the optimizer moves the caller's predicates
below the view's, where an ANSI error or a user function would show the hidden rows. That needs a barrier in every rewrite, and was not built.

## How grants are stored

An owner is a grant of `OWNERSHIP`, and a role's member is a grant of `USAGE` on the role, so there is one table and one lookup.

| Option | Verdict |
|---|---|
| An immutable policy, copied on each change | Rejected: each of 60,000 creations would copy all earlier owners |
| The owner in the table's version | Rejected: tables of external catalogs have no version here |
| Concurrent maps that the event loop writes and planners read | Chosen |

A job logs its changes of grants with its `ExternalUse`, before it commits, and `EndJob` applies them. That works alike for managed tables and external catalogs,
and survives a new driver that only recovers a commit. `GRANT` is a job too, so it follows its table's `CREATE` in a run. Its target is not the table:
a `REVOKE` would otherwise wait for the very jobs that it is meant to stop.

Live maps have one flaw. A `DROP` may commit while an admitted reader still waits for a planner, and the name may get a new owner. The reader would be
denied its snapshot, or the new owner's query would get the old rows. So a drop keeps the old grants for the jobs that are running.

## Revocation

| Option | Verdict |
|---|---|
| A barrier for each request | One more log entry per request, including the clients' probes every 400 ms |
| Trust the local state while Raft names a leader | No bound: a follower can have a leader and lag, and a paused process wakes up with an old one |
| A lease of 4 s from the *start* of the last successful barrier | Chosen. At most one entry per coordinator in 4 s, and none in a cluster without users |

The lease counts from the start, because a barrier that takes 6 s may miss a revocation from its first second. An unknown token forces a barrier, since it may
be new; those are spaced by 100 ms. Results check the token before each write. The price is that users get status 503 from a coordinator without a majority.

## Paths

Grants on locations alone would hand out every table below them, so a path also needs the privilege on each table that it overlaps. Willow's own tables are indexed
on the first lookup after a change, because resolving links needs I/O. External catalogs cannot be searched by location. The first version left their tables
out; it now loads all locations once, then only the names that jobs have changed or a listing has added. That first load was not measured on a large metastore.
Backups, which hold all managed tables as plain Parquet, were a second omission.

Declaring a location needs `MODIFY`, even for the read-only `attach`. With `SELECT`, a reader could have put a table on a directory and so locked out its writers.

## Found by a model that did not write the code

| Symptom | Fix |
|---|---|
| A Python function read the temporary file that another user's function had written, since an idle child served any job | The user is a part of a child's key |
| A path read the rows under an Iceberg table's `write.data.path` | The table's record has that directory and `write.metadata.path`. An existing table gets them with its next commit |
| A write to another owner's files or external table was denied only when planned, and other runs' readers were skipped | The submission checks overlapping tables, and lists each external database in which the user may create a target |
| A property `doc_url` with a web address needed a grant on a location | Web and JDBC addresses are no locations |

## Leaks that were first listed as limits

| Leak | Fix | What remains, and why |
|---|---|---|
| Relocated partitions; nested namespaces | The index loads them. That lists each partition of a table again after a job has written it, at the next path of a user; it was not measured on a large metastore | Tables that the catalog hides from the cluster |
| Another engine moves a table | After each listing, the least recently loaded tables are loaded again for 2 s | The delay. No catalog announces changes or can be searched by location, and a check and a read cannot be atomic across two systems |
| An Iceberg table's former locations | Each commit keeps the directories that the table would lose in `willow.former.N.location`. The paths in its history show other engines' moves | Files from `add_files`, and moves whose history has expired. Only the manifests name them, and reading all manifests of all tables for one path check is too slow |
| A link or a manifest points outside the table | Each scanned file is resolved, and outside the table's directories it is checked as a path. So are the links that an `INSERT` follows | Hard links cannot be told from files. A link can appear between planning and the worker's read. The location in `metadata.json` *defines* the table's directory. All need write access to the storage |
| Grants stay with a name | They are tied to the table's identity, which a user's job asks the catalog for unless a database's grant suffices | An engine that copies `willow.creator`; a swap in the milliseconds between that request and the load |
| A user takes another's run id | `NAME:` is reserved for that user or role | Other ids. A namespace for each user would make every id in reports, URLs and the administrator's commands ambiguous. The refusal comes before any change |

The identity of a new table had to be known when its job is planned, because the changes of grants are logged before the commit. The metastore assigns the creation time later, and a second driver stages
another UUID, so the job's id is written into the table instead. The identity is stored as a grant to a reserved principal, so renames, drops and the grants retained for running jobs needed no change, and neither did a stored format.

## Cost

Jobs of the form `CREATE TABLE team.tN AS SELECT ... FROM src.a JOIN src.b`, on one-row tables, so that the coordinator dominates. The user has its privileges through a role and
databases. One coordinator and one worker shared four cores of a busy machine; each run had a new cluster, and its table count and last table were checked.

| Jobs | Coordinator's CPU seconds as `admin`, without users | As a user |
|---|---|---|
| 6,000 | 49.5 | 44.8 |
| 12,000, alternating | 85.0, 78.2, 91.6 | 89.4, 83.3, 83.5 |
| 60,000, once each | 386 | 420, with Java Flight Recorder on |

The timings differ by less than their noise, so the profile is the better measure: of the 15,464 Java samples in the run of 60,000, 361 (2.3%) were in access
control, or at most 0.16 ms per job. Most were in the check of the new table (155) and in storing its owner (93). The administrator's jobs skip both.
