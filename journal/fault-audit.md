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

## The audit of the last round

Again by a model that wrote none of the code. The round had changed scan placement, admission, driver sharding, the coordinators' connections for footers,
the pool (pages read and pinned without its lock, allocated in batches), the sorter's revocation, the kernels and plans of joins and aggregations, and
the transfer of shuffle dictionaries. Runs were on one machine of 32 cores at a load of 40 to 210, so they measure no time. **No run and no reading found a defect of the product.**

### What checks which promise

| Promise | Check of the recorded history |
|---|---|
| P1 | Each worker's peak resident size, with its children in `run_connect`; its peak grant against its pool; no exit or restart by itself |
| P2: the rows | The digest of each of a night's 60 tables equals the undisturbed run's, in order where it is sorted. `run_sharing` compares with the query run alone |
| P2: once and atomically | Reads of the ledger are linearizable. Scripts, row changes and retried runs equal a serial model. A table exists exactly if its job committed, also when a cancellation races the commit |
| P2: results and exports | Complete, or failed and marked |
| P3 | The first night's tables are unchanged after all faults; repair ends; `--check-storage` counts each file's copies |
| P4 | Every job commits, or fails with its own error; no watchdog reports a stall |

To check the checker, the history of seed 41101 was changed in 13 ways, one at a time: a digest's bit, a failed job, a grant and a resident size of one byte too many,
a stale read, a read from the future, a repeated and a lost commit, a cancellation's outcome, a script's statement, a result, an export, and a watchdog report. Each was reported.

### Runs

`run` used the nightly workload at scale 0.15 with seed 41001. "Racks" is `--namespaces --racks 3 --workers 9 --worker-cores 1`, since the new scheduling acts only on eight or more workers.

| Commit | Seed | Campaign | Faults | Checked |
|---|---|---|---|---|
| cd19127a | 41101 | `run`, racks, every default kind, `replace-coordinator` and `change-release` | 15 | 240 digests, 198 writes, 206 reads; 3.2 GB spilled |
| cd19127a | 41201 | `run_sharing` | 12 | 176 jobs, of which 68 copied a stage |
| 8bdf862b | 41301 | `run_tables` | 12 | 395 changes, 390 reads, 197 comparisons |
| 8bdf862b | 41401 | `run_connect` | 12 | 118 writes; no hanging function |
| 8bdf862b | 41102 | `run`, three workers of 2 GB, which pin without the lock | 9 | 240 digests, 333 writes, 434 reads |
| 8bdf862b | 41202 | `run_sharing`, eight workers, `memory.stress=true` | 12 | 216 jobs, of which 86 copied a stage |
| 0eae9680 | 41103 | `run`, racks, with a drain and both operator kinds | 10 | 180 digests, 129 writes, 177 reads; 2.6 GB spilled |
| 0eae9680 | 41501 | `budget_soak.py`, one round | 160 budget changes | 60 jobs against DuckDB; 2.5 GB spilled |
| 17fafef3 | 41104 | `run`, racks, `memory.stress=true` | 8 | 240 digests, 156 writes, 207 reads; 22 GB spilled |
| 4082d200, the last code | 42101 | `run`, as 41101 | 15 | 480 digests, 412 writes, 411 reads; 8.0 GB spilled |
| 4082d200 | 42102 | `run`, three workers, only the two operator kinds. No other run upgraded every node and activated the next level | 8 | 180 digests, 95 writes, 138 reads; 2.3 GB spilled |
| 4082d200 | 42201 | `run_sharing`, eight workers | 12 | 280 jobs, of which 113 copied a stage |
| 4082d200 | 42301 | `run_tables` | 12 | 570 changes, 425 reads, 281 comparisons |
| 4082d200 | 42401 | `run_connect` | 12 | 43 writes. The faults ended before the functions that exit or hang had their turn |

The simulations passed 600 seeds each of racks, sharing and membership at 8bdf862b, and 2,000 seeds of `ClusterSimulationTest` from 410000 at 17fafef3.

A night has few plans, so a script outside the repository compared 911 random queries with DuckDB, 119 of them at 4082d200, while budgets changed every 150 ms and other jobs were cancelled.
They had hot keys with residuals in each kind of join, composite keys with NULLs, aggregations below joins, rollups of 2.5 million rows, and windows over wide rows.
Two differed, both by the total row of an empty rollup, which Willow omits as Spark does.

The campaigns' defaults miss some of the new code. `memory.stress=true` turns off the pool's fast paths, and pins without the lock need over 1 GB of free pool.
Of these checks, only seed 41102 and the queries on workers of 2 and 2.5 GB reach those pins. By reading, a fetch that resumes inside its dictionary preamble gets shifted bytes if the dictionary
has grown meanwhile; a checksum then fails, which costs a recomputation.

Not run: separate machines, Iceberg and S3 ledgers, Spark as a concurrent writer, five coordinators, and the full set of commit crashes.

### The reproductions of earlier bugs

Of the 189 scripts behind [the bug list](bugs/README.md), 186 hold at cd19127a and none shows its bug. Two stop because their set-up is now refused: a `DROP` in a catalog that forbids renames,
and a drain that leaves one host. The third waits for files that only two workers hold, which three copies rule out. A copy of it that drains three of five workers holds, although its job had committed when the drains returned.
At 4082d200, ten were repeated and hold: those of execution, the optimizer, the functions' cases and the resident size.

### Changes to fault tests since 0b763326

No timeout, seed count or fault count is lower.

| Test | Change | Verdict |
|---|---|---|
| `RaftNodeTest.leadershipGoesToTheNamedSuccessor` | Any leader repeats the transfer | Weaker: transfers to arbitrary members reach the successor in the end. It now checks who is asked to start an election, and fails if half the transfers go to the third member |
| `ThirdCopySpaceTest` | Repair no longer restarts at random | Weaker: nothing checked the space rule across a restart. A second test has the restarts, and expects exactly two copies and then at least three, as surplus copies stay by design. 300 seeds pass |
| `PushMergerTest` | The size bound has one more bit for each row | Kept. It came with the columnar chunk format, and the strings without a dictionary would be over 20 times the bound for five entries |
| `NightSimulation` | The `kill` baseline also observes a previous night | Kept. The other policies are unchanged |
| `history.py` | A result may fail during `rack-loss` | Kept. Each rack has a coordinator, whose failure already allowed that |
| `QueryIsolationTest` | The restarted query is held until both commits have ended | Kept. It still expects exactly the rows of both |
