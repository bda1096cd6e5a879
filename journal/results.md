# Results against the targets

Figures are measured. Most come from the commit that finished each feature, and many from a machine that ran other work; the
linked entries say which. The first section has the latest code.

## Whole nights

be8f2169 on 16 cores of an idle machine: scale 1, seed 8419, 4 cold workers x 4 cores x 8 GB, three alternating runs. Its outputs were checked.

| Workload | be8f2169, s | 35ed558, s | DuckDB 2.0.1, s | Time over 35ed558 | Jobs per hour over DuckDB (target 2x) |
|---|---|---|---|---|---|
| Nightly | 39.7, 34.0, 32.9 | 31.7, 34.3, 29.2 | 51.2, 63.5, 48.6 | 1.07; "no slower" is missed | 1.51x, missed |
| Telemetry | 12.4, 13.7, 12.8 | 10.6, 11.2, 10.9 | 10.7, 10.6, 10.5 | 1.17, a regression | 0.83x, missed |
| Payments, never tuned on | 36.2, 38.8, 34.9 | | Out of disk, 97.3, 43.4 | | 1.2x against DuckDB's best run, missed |

The resident size in the nightly workload is 21 GB against 7 GB. The first touch of the [scan cache](scan-cache.md) and the
[earlier compilation](jit-compilation.md#nights-of-many-different-queries) are the suspects for the slowdown; neither was isolated at this size.

On a noisy machine of 32 cores, at 39e986df, with outputs not checked:

| Measure | Result | Target | |
|---|---|---|---|
| Nightly against d051b31, s | 24.2, 27.6, 36.6 against 54.7, 38.5, 49.6 | | 1.8x |
| Telemetry against d051b31, s | 9.5, 10.8, 13.6 against 19.6, 16.8, 22.7 | | 1.8x |
| CPU time over the [roofline](../docs/roofline.md), one run | 3.8x | 2.5x | Missed |
| Speedup from 1 to 32 cores | Willow 393 to 21.7 s, 18x; DuckDB 789 to 53.0 s, 15x | 85% of DuckDB's | Not established: the 1-core runs are from another, busy machine |

At 19fefc5f (seed 8103) the nightly workload took 29.5 s against 28.7 s at 35ed558, and telemetry 10.4 s against 8.7 s. On 256 MB workers the former took 47.3 s.

## Single queries

`speed.time_queries` on virtual machines of 8 cores, whose speed varies. Each query's time is the median of three runs that alternate with DuckDB 2.0.1,
so two of them can use the [scan cache](scan-cache.md). Only the first query of a suite meets a cold cluster. Before is e7a88c7d on the same machine.

| Suite | Geometric mean over DuckDB, before | bf6e0b99 | 51d4ee75 | Queries above 1.5x + 0.1 s, before | After |
|---|---|---|---|---|---|
| TPC-H, scale factor 10 | 1.51 | 0.93 | 0.94 | 4 | 2 of 22 |
| TPC-DS, scale factor 10 | 1.40 | 1.07 | 1.10 | 17 | 10, then 7 of 103 |
| The matrix, with a new seed | | 0.88 | | | 10 of 322 |
| Its reports, ClickBench and H2O styles | | 1.24 | | | 4 of 58 |

The mean of 1 is met on TPC-H and the matrix and **missed** on TPC-DS. The bound per query is **missed** on all three.
[The plans](avoidable-work.md#what-remains) have the attempts and the profiles of what remains; the scan cache, the kernels and the cost per job changed too.

The matrix's outputs equal DuckDB's, but for the type of one decimal quotient. The timed TPC runs do not compare outputs. `TpcTest` at scale factor 10
matched 124 of 125 queries. In TPC-DS 49 it stops at a rank where DuckDB divides as doubles, and exact fractions give Willow's rank.

Of the 13 [quadratic shapes](range-joins-and-frames.md#second-pass), all grow at most 11.1 times for ten times the rows (target 15). Eleven take at most twice DuckDB's time.
A full join on a range (2.05x) and a moving deviation (2.7x) **miss**, and three more are between 1.8x and 2x, where other runs put two of them above.

## Large jobs

[Large jobs](large-jobs.md), [the night on 32 hosts](large-night.md), [push merging](push-merging.md) and [disks](disks.md) have the attempts.

| Measure | Result | Target | |
|---|---|---|---|
| Five jobs on 25 hosts, against 35ed558 | 1.75x | 3x | Missed |
| Time over the larger of the CPU and network floors | 1.22x | 1.5x | Met |
| Efficiency from 4 to 25 hosts | 110% against 4 slow hosts; 85% against an earlier build on 4 others | 85% | Not established |
| A night of 103 GB on 32 hosts: jobs per hour over Spark with Comet, which was stopped at 54 of 60 jobs | 4.2x | 4x | Met, in one run |
| The same over Spark, which was stopped at 58 jobs | 5.1x | 6x | Missed |
| The same night with 3.5 bytes of input per byte of memory | 1.41x | 1.5x | Met, in one run |
| A sort of ten times the memory | 1.12 TB at 47 MB per core-second | 1 TB | Met |
| A join on 1,000 small workers, against 25 large ones | Warm, 13.3 s against 3.6 s; cold, 70 s against 6.1 s | 3x | Missed |
| Four disks against one | 3.7x | 3.5x | Met |
| A frozen host; a slow host (an earlier build) | +10 to 14%; +0% | 15% | Met |
| A host destroyed at 80% of a sort | +25%, 15% and 10%, from +22% | 10% | Missed |

Seconds, as medians of three alternating runs. The outputs of the first run of the new build were checked.

| Job | 25 hosts | 35ed558 | Shuffled, GB | 35ed558 |
|---|---|---|---|---|
| `user_totals`: group by user, with distinct URLs | 18.6 | 38.0 | 66 | 166 |
| `user_join`: join to users | 7.3 | 14.9 | 17 | 54 |
| `sessions`: sessionization | 15.0 | 23.7 | 33 | 67 |
| `latest_rows`: latest row per user and URL | 23.8 | 38.2 | 62 | 160 |
| `sorted_events`: global sort | 26.7 | 45.6 | 57 | 181 |
| **Total** | **91** | **160** | | |

With an earlier build, 48 jobs that each read all of 1,000,000 files finished correctly in 405 s on 100 workers of 256 MB (one run, peak 160 MiB). The leader
was the bottleneck: planning took three minutes, its event loop was 76% busy, often decoding split pages, and its resident size reached
2.3 GB. `cluster status` once showed it as down during planning. [Planning still takes that long](control-plane-scale.md).

## The control plane

Virtual machines of 8 cores, whose speed varies. [A job's fixed cost](job-latency.md) and [the control plane](control-plane-scale.md) have every run.

| Measure | Result | Target | |
|---|---|---|---|
| Small job at p50 over 35ed558, six runs side by side | 0.63 to 0.75x | No slower | Met |
| `willow sql "SELECT 1"` | 0.30 to 0.45 s; 0.63 s in one run, where 35ed558 took 0.71 | 0.5 s | Met in five of six runs |
| Export of 20 million rows over 35ed558 | 1.2 to 1.6x | | Still a regression: it encodes the files again |
| Shuffles of over 110,000 by 110,000 stub tasks, default heap, three runs | No event loop turn of 50 ms | 50 ms | Met |

## The lake

On virtual machines of 8 cores. Times are medians, with the maximum in parentheses. S3 has 50 ms of latency and 90 MB/s per connection.

| Measure | Result | Target | |
|---|---|---|---|
| Planning and replacing a day in a [managed table](table-catalog.md) of ten million files | 0.26 s (0.87) and 0.24 s | 1 and 2 s | Met |
| Planning, appending and replacing a day in such an [Iceberg table](iceberg.md) | 0.50 s (1.08), 0.32 s (1.98) and 0.62 s (0.89) | 1, 2 and 2 s | Met, except the first plan of a JVM |
| Slowest event loop turn meanwhile | 31 ms, and 50 ms for `DROP`; Iceberg 9 ms | 50 ms | Met only with a pre-touched heap; otherwise single turns take 84 to 226 ms |
| A day in a [directory table](directory-tables.md) of ten million files, over that day alone | 1.1x | 1.5x | Met |
| Scans on [S3](s3-round-trips.md), over local files | Gzip 1.0x, narrow 1.2x, wide 1.4x | 1.5x | Met, unless the local pages are cached |
| 5 of 100 columns on S3 | 0.21 s against 0.08 | 1.5x | Missed |
| 3,000 tiny files on S3 | 2.5 s | 5 s | Met |
| Writes to S3 | Directory 2.0 to 2.6x, Iceberg 1.7 to 2.2x | 1.5x | Missed |
| The night from S3 to Iceberg on S3, over local files | 1.25x; on 256 MB workers 1.5x, one run | 1.3x | Met; missed on 256 MB |
| Spark and pyiceberg take turns with Willow | No difference in 380 statements | None | Met |
| Faults, with Spark as a concurrent writer | No violation in six seeds, after one fix | None | Met |
| [MERGE](row-changes.md), three seeds | 2.2 to 3.2 s; Spark takes 12 to 17 s, or 30 to 35 s with copy-on-write | 3x | Met |
| 120 s of `SlowDown`, or of expired keys | The jobs commit the right sums | No failure | Met |
| Seven backfills of one table | The last starts at 0.03 s, and the first ends at 1.0 s | Concurrent | Met |
| Scan after 10,000 small appends | 1.2x | 2x | Met for managed tables; Iceberg needs `CALL rewrite_data_files` |

Not run: DuckDB on S3, because it refuses the only S3 extension at hand as unsigned.

## Packing

| Measure | Result | Target | |
|---|---|---|---|
| Busy cores with [stragglers](continuations.md#stragglers), six jobs and three runs | 83 to 92% | 80% | Met |
| [Checkpoints](continuations.md#tasks-of-ten-minutes) in tasks of ten minutes: cost | 5.4, 5.7 and 9.4%; none in short tasks | 7% | Met in two of three pairs; 80% for cheap rows |
| The same: work lost to a kill, as an upper bound with waiting | At most 43 s in 12 of 14; 79 and 84 s | 60 s | Not proven |
| The same: a drain, which repeated nothing | 2 to 56 s in 13 of 15; 68 and 84 s | 60 s | Missed |
| Tasks that end at [random points](continuations.md#checks), also under faults | Identical output | Identical | Met |
| [Revocation](revocation-latency.md), p99 to a safe point and to freed bytes | One worker: 6 to 21 and 19 to 46 ms. Worst of three: 75 ms | 5 and 50 ms | Missed |
| [Slow disks](slow-disks.md#results) and a quarter of the memory: spilled bytes over 35ed558 for nightly, telemetry and large jobs | 10%, 7%, 8% | A third | Met |
| The same: throughput against `peak` | 1.73x, 1.69x, 1.98x | 1.5x | Met |
| The same: time against ample memory | 1.54x, 1.61x, 1.53x | 1.3x | Missed |
| `elastic` against the faster baseline, medians of seven configurations | 0.51 to 0.96x the time in six, 1.06x in one (noise) | Never slower | Met in six |
| [Half the memory](slow-disks.md#half-the-memory) against `peak`, three nights | 1.04, 1.15, 0.98x the time | 1x | Missed on two nights |
| S3 at 50 ms: tasks per core, busy cores | 2.2, 91% | 2, 90% | Met |
| [p99 slowdown of small jobs](job-order.md), all in one run | 14 to 20x; no schedule is below 7.5x | 5x | Missed |
| The same, arriving at random at 80% load | 2.6 to 3.8x | 5x | Met |
| [256 MB workers](small-pools.md#with-job-packing), 2 x 4 cores: night over ample memory; small job | 1.38x; 47 ms | 1.5x; 100 ms | Met; no faster than 35ed558 |
| [Simulator](simulator.md#following-packing) within 15%: `elastic`, `peak`, `equal-share` | 12 of 15, 11 of 18, 0 of 9 runs | All | Missed |

Windows with a percentile or a distinct count have no checkpoint.

## Faults

[The audit](fault-audit.md) has each run, on virtual machines.

| Measure | Result | Target | |
|---|---|---|---|
| Random faults | 20 seeds and 240 faults with every commit right. Two left an export unfinished; after the fix, those two and ten new seeds pass | No violation | Met after the fix |
| Commit crashes; simulation seeds; planted bugs | 84 of 84; 10,000; 6 of 6 | All; 10,000; 3 | Met |
| Five hosts with power losses, partitions, a slow disk and two destroyed hosts | Nothing lost | Nothing lost | Met |
| A killed worker; a frozen one | +10% (5 to 19%); +10% (0 to 16%) | 15%; 20% | Met on average |
| First commit after the leader's death | 1.0 to 1.5 s | 5 s | Met |
| [Two-hour soak](soak.md#the-third-round) | Workers are flat. A coordinator's heap goes from 85 to 103 MiB; a native leak is fixed since | No growth | Missed |

## Not run on this code

The test suite on 2 cores.
