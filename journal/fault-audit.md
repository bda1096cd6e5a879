# The audit after phases, shuffle copies and the split of the driver

A model that wrote none of the code repeated the [promise check](fault-testing.md#promises-and-their-checks), first on early commits so that
findings could be fixed, and then in full. Runs are on virtual machines of 8 cores, whose speed varied by a factor of two, even within one hour.
Finding numbers continue those of fault-testing.md.

## Findings

| # | Symptom | Cause | Outcome |
|---|---|---|---|
| 22 | `run_tables` seed 8201: a restart of a coordinator failed an Iceberg `UPDATE` with `RejectedExecutionException` | Iceberg's shutdown hook stopped its pools, and the dying driver still logged the failure | A coordinator appends nothing once its JVM shuts down. A kill could not show this; only SIGTERM does |
| 23 | The [soak](soak.md#the-third-round): a coordinator grew by 3 MB a minute outside its heap | The JDK drops a cached buffer when a heap buffer is written with direct I/O | Such writes are copied to aligned memory |
| 24 | Simulation seed 8046: a job failed with a `NullPointerException` | A task started although a producer had no output. The fix plans again after outputs have left a draining worker | Fixed |
| 25 | Five of 10,000 seeds with short memory: jobs did not end | Not the livelock that it looked like. A new driver did not know which partitions its predecessor had freed, and gave up one holder of one output per retry, 3.2 s apart | It releases adopted inputs at once. The first fix asked the new driver's statistics whether they could have been freed, and left seed 563 |
| 26 | Seed 8314, 50 `flip-spilled` with random continuations: two jobs retried for 8 minutes after the last fault | Probably the endless promotion of copies that lack freed partitions, which the simulation had just shown | The seed passes on 7985d32f |
| 27 | Seeds 9008 and 9014: the files of a dropped table were never deleted | An export answered 503 and ran on, and the client deleted its directory during the commit. Recovery retried the incomplete record for ever, and the job pinned the table | The job fails with the cause |
| 28 | About one simulation seed in 2,500 committed a file with one copy | Overlapping drains left one failure domain, where one copy is the design | Documented. The scenario now drains one worker; the earlier scenario showed no other failure than 24 and 25 |
| 29 | Twelve cases of `CommitCrashTest` could not set their breakpoint | Two methods had moved, and the default run omits their cases | Every step's name is checked in the default run |

The default seed counts of the simulation found none of 24, 25 and 28; each appears once in 2,000 to 10,000 seeds. Finding 27 was visible only to
`--check-storage`, as no client waited for that job.

The two findings that earlier audits left are closed. An export deletes only its own staging directory, and `DirectoryWriteTest` resumes an old
driver at every storage call. `TlsTest` serves clients while name lookups block.

## Runs

Without a violation, unless a finding is named.

| Commit | Runs |
|---|---|
| 6e923d55 | Seeds 8001 and 8003 (directory ledger, 24 faults of coordinators); 10,000 simulation seeds; commit crashes (29) |
| 118ad184 | Separate machines. No task was retried, because all nights started together and most faults hit their digests. They are now staggered |
| f616a06b | 8201 (22); 8202 (five coordinators, random continuations); 8203 (Iceberg, `drain` with `kill-many`) |
| b9c5472c | 8311 (`edge_cases`), 8312 (pushed shuffles), 8313 (`run_tables` with restarts), 8314 (26), 8315 (drains) |
| 083e9724 | 4 x 10,000 simulation seeds (24, 25, 28); all 84 commit crashes |
| bf6e0b99 | Seeds 9001 to 9020 (27); separate machines; the cost of a fault; 10,000 seeds of each of three simulations, and 2,000 of outside commits; commit crashes |
| bf6e0b99 | 9101 (`run_tables`), 9102 (flipped bits), 9103 and 9104 (Iceberg and a directory on S3), 9105 (drains and frozen results), 9106 (five coordinators and random continuations; it took 14 minutes, mostly between faults), 9107 (`edge_cases`) |
| 080d918c, the last code | 9008 and 9014 again, and ten seeds from 9301 to 9311 (144 faults); 10,000 seeds of each of four simulations; the cost of a fault. Separate machines were not repeated |

The harness compares a night with its undisturbed run, so that night was also compared with DuckDB once: 60 of 60 jobs match.
Not checked: bits flipped in memory or on the network, clock skew, full disks on this code, real S3, and exports on separate machines.

## The cost of a fault

Scale 0.4, ten workers with a quota of 0.65 cores, alternating runs; seconds, with the workers' CPU seconds in parentheses.

| Commit | None | Worker killed | Worker frozen | First commit after the leader's death |
|---|---|---|---|---|
| bf6e0b99, fault at 20 s | 56.4 (359), 56.1 (355), 51.8 (329), 51.7 (326) | 59.8 (355), 59.0 (350), 49.4 (294), 57.6 (342) | 61.4 (361), 56.6 (330), 45.4 (273), 41.1 (245) | 1.5, 1.0, 1.3, 1.2 |
| 080d918c, fault at 15 s | 54.4 (343), 47.7 (304), 49.8 (317) | 56.9 (333), 51.0 (301), 59.1 (346) | 54.5 (320), 55.2 (324), 57.1 (334) | |

The machine became faster during the first series, so two frozen runs beat their baseline. Makespan per CPU second is steady: a kill raised it by 7% and a freeze by 6 to 9%.
That ratio hides repeated work, and so is a lower bound. No finished stage ran again after a failover.

## Weakened tests

The six tests that had come to check less now check this:

| Test | Check |
|---|---|
| `downloads.py` | The bytes of an acknowledged export never change, and a partial one has its marker and is unreadable. Two exports are still compared by rows, because their files may be cut differently |
| `resources.py` | Counts `history.mv`. A soak bounds it at 8 MB, so that it fills early. The file then has up to 13 MiB, so a small bound is not exact |
| Random and rewritten queries | Willow runs the unknown `IN` and the empty rollup as written. Only DuckDB gets the adaptation, from a `/*duckdb ...*/` comment |
| `approx_count_distinct` | Consecutive integers must give exactly Spark's estimates, through SQL. The kernel now takes hashes, so its own test cannot have them |
| `MemoryLimitsTest` | The former failing job must commit with DuckDB's rows |
| Text files | `a,A` gives Spark's names. The refusal of an empty file had lost its cause, and has it again |

Later changes to existing tests lower no seed count, fault count or timeout. `RandomSparkTest` has new exemptions for Spark's
repeated NaN in a set and for evaluation order in `IN`, and no longer hides -0.0.

## Outside specifications

The code for Parquet's statistics, types and pages, for S3, for Iceberg's commits and deletes, and around Ratis was read. Only the first two
rows were compared with the sources' text; the rest rests on the reader's knowledge of the specifications.

| Assumption | Source | Outcome |
|---|---|---|
| Status 400 from S3 is final | The AWS SDK retries throttling codes with any status | Fixed |
| Any decimal layout will do in Iceberg | Appendix A asks for `int32` up to 9 digits and the shortest fixed length above 18 | Open: Willow writes `int64` and 16 bytes, which Parquet allows |
| An omitted column is NULL | Iceberg 3 has write defaults | Fixed |
| A file holds its identity partition columns | Added Hive files do not | Fixed for floating-point columns; binary ones read NULL |
| A copy on S3 ends before another process has applied the same commit | S3 does not order concurrent requests | Open, by reading: a very late copy could restore a deleted file |

Nothing was found in the use of Raft. Pruning by statistics gave the same counts as evaluation for 396 comparisons across casts, time zones and partition transforms.
