# Outcomes of the recorded bugs and gaps

At 1bff178b, a model that did not write the code collected every bug, doubt and untested claim in this journal and the manual (K), and every
exception to a promise (GAP). The [README](../README.md#known-issues) has the open bugs, with ways to avoid them.

## Lost data and wrong answers

| Id | Subject | Outcome |
|---|---|---|
| K1, GAP-32 | A staged file disappears after its commit record | [Fixed](bugs/staged-file-lost-after-record.md) |
| K2, GAP-25 | Drains leave one copy | [Fixed](bugs/drain-lowers-copy-count.md) |
| K3 | A drop without a fence | [Fixed](bugs/unfenced-drop.md) |
| K4 | A latent flipped bit, then the loss of the other disk | No fix possible: two faults destroy two copies. Three hosts keep three |
| K5 | A local file is checked and deleted in two calls | [Fixed locally, open on S3](bugs/late-deletion-hits-export.md) |
| K6 | A damaged last entry passes for a torn write | [Fixed](bugs/damaged-last-entry.md) |
| K7, K9, GAP-26, GAP-28 | An old catalog deletes newer files | [Fixed](bugs/collection-obeys-any-catalog.md). Commits of which no log remains cannot be recovered |
| K8, GAP-27 | A single coordinator's corrupt log | [Open](bugs/single-corrupt-log.md) |
| K10 | A disk is lost during a commit | No fix possible: a disk can fail after any last check. One copy survives, as promised |
| K11 | A received snapshot is not synced | [Fixed](bugs/unsynced-received-snapshot.md) |
| K12 | Binary partition values | [Fixed](bugs/binary-partition-value.md) |
| K13 | A late copy on S3 | [Fixed](bugs/slow-copy-restores-file.md) |
| K14, GAP-17 | The order by location is dropped | [Fixed](bugs/stale-readers.md). A reader that is listed before all writers runs after them by design |
| K15 | A late `CREATE TABLE` | [No fix possible](bugs/late-create-recreates-table.md) |
| K16, GAP-15 | An outside reader lists during a commit | No fix possible: several files cannot change atomically for a reader that follows no protocol |
| K17, K18, K20, K24, GAP-35 | Differences from Spark | Not bugs: [the manual](../docs/sql.md#differences-from-spark) lists them. Spark leaves most to chance |
| K19 | Three unlisted differences | Two are Spark's bugs, and now listed. `to_json` of -0.0 equals Spark's |
| K21 | Three random seeds differ | Not rerun. Later seeds with `OFFSET` differed through a [rule of Spark](spark-differential.md); sums and the order of evaluation are listed differences |
| K22 | A column of unsampled files | [Fixed](bugs/unsampled-column-dropped.md) |
| K23 | Reordered, added and renamed CSV columns; `12.0` | Not a bug: columns match by name, a new name is a new column, and `12.0` makes a DOUBLE. No value is lost |
| K25, GAP-36 | Sums truncate; a square overflows | Sums keep more bits than Spark's. Spark's variance overflows too; the covariance is [fixed](bugs/covariance-of-huge-values.md). `CACHE TABLE` is [fixed](bugs/cached-table-rows.md) |

## Crashes, hangs and other promises

| Id | Subject | Outcome |
|---|---|---|
| K26, K71, GAP-8 | Full disks suspend every job | [Fixed](bugs/suspended-jobs-keep-files.md) |
| K27, K56, K67, K88, K96, GAP-4 | Growth in a soak | See [the soaks](soak.md) |
| K28, K65, GAP-1 | The slack of a 256 MB worker | [Open](bugs/resident-size-beside-wide-rows.md) |
| K29 | Regular expressions on the heap | [Fixed](bugs/regex-state-cache.md) |
| K30 | Task outputs on the heap | [Fixed](bugs/task-outputs-heap.md) |
| K31, GAP-7 | A small worker spills at most 22 GB | [Open](bugs/spill-limited-by-heap.md). The job now says what it lacks, and resets no other |
| K32, GAP-2 | A task crashes its JVM several times | No fix possible in one process: only a repeated crash identifies the task. Each known crash is fixed |
| K33, GAP-29 | A restart needs both peers | [Open](bugs/restart-needs-both-peers.md) |
| K34, GAP-19 | A commit cannot be cancelled | [Fixed](bugs/cancellation-during-commit.md), but [open](bugs/rename-is-not-atomic.md) for drops and renames |
| K35, GAP-11 | Jobs wait for a copy or a failure domain | Not a bug: failing would lose work, and going on would break P3 |
| K36 | The loss of 1,000 workers blocks the event loop | [Open](bugs/mass-worker-loss-stalls.md) |
| K37 | Snapshots of ten million files block for seconds | Not a bug: a documented cost |
| K38 | The watchdog misses a polling task | [Fixed](bugs/watchdog-misses-polling-task.md) |
| K39 | One token | Not a bug: permissions are a missing feature |
| K40 | Secrets in arguments | Not a bug: `willow.properties` takes them |
| K41 | Native access without bounds checks | By design, and it hid two bugs: [a crash](bugs/from-json-date-crash.md) and [wrong strings](bugs/stale-dictionary-copy.md) |
| K42 to K44, GAP-6, GAP-9, GAP-10 | A started job meets a limit | [Open](bugs/row-limit-fails-started-job.md): a computed value's size cannot be known at admission. Only that job fails |
| K45 | Iceberg decimals | Not reproduced: precisions 9, 18, 20 and 38 have the specified types |
| K46, GAP-31 | Some tasks are never divided | Not a bug: a crash costs their time, and no rows |
| K47, GAP-22 | A result fails with its coordinator | Not a bug: the client [gets an error](bugs/short-result.md), and can repeat the query |
| K48, GAP-16 | Outside changes during a job | [Fixed for Iceberg](bugs/failover-reads-later-snapshot.md), [open for large directories](bugs/failover-lists-directory-again.md) |
| K49, GAP-18 | A rename takes two requests | [No fix possible](bugs/rename-is-not-atomic.md) |
| K50 | A busy table is never compacted | [Fixed](bugs/busy-table-never-compacted.md) |
| K51, K91 | Queue shares | [Fixed](bugs/unused-queue-share.md), but [open](bugs/queue-share-rounding.md) for their rounding |
| K52 | Shared free space | [Fixed](bugs/shared-free-space.md) |
| GAP-3, 5, 12 to 14, 20, 21, 23, 24, 33, 34, 37, 38 | The scope of a promise: cgroups, time bounds, atomicity per statement, retention, outside storage, clauses without effect | Not bugs: the manual states each |
| GAP-30 | The backup omits disks | [Fixed](bugs/backup-omits-data-dirs.md). A backup still needs a stopped cluster |
| GAP-40 to GAP-51 | Contradictions in the manual | Corrected |

## Failures that were never explained

| Id | Subject | Outcome |
|---|---|---|
| K53 | Endless retries after flipped bits | Reproduced with its seed, and [fixed](bugs/lost-dictionary-copy.md). The earlier explanation does not cover this cause |
| K54 | Three hits of a bounds checker | Not reproduced by the fuzz tests under the checker, which mostly exercise readers |
| K55, K59, K60, K66 | A slow night, a leader shown as down, a snapshot timeout, false suspicions | Not tried: they need a million files or 1,000 workers, or left no record to start from |
| K57, K58 | Repeated tasks without a fault; slow drains | Not reproduced in 75 jobs, five with several passes, and one timed drain. By reading, a cancelled reader that meets a freed page discards its output, and a drain waits up to three minutes for an undivided task. Both cost only time |
| K61 | A hung commit crash case | Not reproduced in all 107 cases |
| K62 | `cluster up` fails after `down` | Not reproduced in ten rounds. [Ports of a supervisor](bugs/supervisor-leaks-ports.md) are one fixed cause of such a failure |
| K63 | `S3Test` failed once | Not reproduced. A later failure was [in the test](bugs/s3-test-file-size.md) |
| K64 | Seed 9106 took 14 minutes | Not reproduced: 4.5 minutes at a third of the scale, on an overloaded machine |
| K68 | A result of 2,900 tasks took 55 s | Not reproduced: 5.6 s over 2,900 files with a task limit of 1,000 bytes, and 7.1 s with `ORDER BY` |

## Tests

| Id | Subject | Outcome |
|---|---|---|
| K69, K77 | Comparisons with Spark | Random queries and statements run in `bin/test`, and an internal error fails them. The lake and golden-file comparisons still do not |
| K70 | Overlapping drains | Restored |
| K72 | Few simulation seeds | Unchanged in `bin/test`; 10,000 passed at 4e131d96. The models have no views or dictionaries |
| K73 | Commit crashes | `bin/test` has a case of each step |
| K74 | The fault run | It has drains, `--check-storage` and `run_tables`; partitions need root |
| K75 | The harness is its own oracle | Unchanged. The undisturbed night is [compared with DuckDB](cost-of-fixes.md), and testers used checkers of their own |
| K76 | The memory fuzz test | Restored |
| K78 | Exemptions for DuckDB | Unchanged |
| K79 | The soak's mean over disks | It also reports the disks that were never erased. Slow growth still passes |
| K80, K81 | Exemptions for the lake | Removed, except that `void` equals `string` |
| K82, K83 | TPC-DS 49; the compiler test | Unchanged |
| K84 | Tests that never failed | Most new ones were seen to fail without their fix, but not all |
| K85 | Full disks on real processes | Tested; see the bugs on disks |
| K86, GAP-39, K87, K89, K95 | Real S3, clock skew, flipped memory, separate machines | Not tested |
| K90 | Two cores; the demo | Only the demo was run |
| K92, K94 | Reviews | Models that did not write the code read each area for ways to break it. There is no proof that memory cannot deadlock |
| K93 | Views of version 0.1 | [Open](bugs/upgrade-changes-view-rows.md) for unusual values |
