# Breadth first: the query matrix and what it found

## Problem

On three workloads that the engine was not tuned on, Willow had 1.02, 0.84 and 0.81 times the throughput of DuckDB 2.0.1.
The nightly profile is flat: after libzstd (21%), no method has more than 2%. So we looked for kinds of queries
instead, with `bench/speed/time_queries.py` on the matrix, TPC-H and TPC-DS at scale factor 10.

At 35ed558 the geometric mean of Willow's time over DuckDB's was 1.51 on TPC-H and 1.49 on TPC-DS. The generated part of
the matrix was near 1: sorts, windows and top rows per key were faster than DuckDB, and distinct counts and anti joins
1.3 to 2 times slower. 27 queries written like real reports were worse, at 1.66. Lesson: a cross product of operators finds fewer
faults than queries that combine them.

Unless stated, the figures below are CPU seconds of a warm cluster of 2 workers x 4 cores, on 8 reserved cores of a
machine with a load of 20 to 55. They are single runs and not alternated, so differences below 25% are noise. Each query
shows one change, because its plan differs in that respect only. [The last section](#all-changes-together) has
the alternating runs.

## Plans

| Change | Query | Before | After | DuckDB |
|---|---|---|---|---|
| A later join that rejects NULL makes an outer join inner | TPC-DS 93 | 6.7 | 1.8 | 2.0 |
| Inner joins go below a left join | TPC-DS 80 | 8.8 | 3.6 | 3.1 |
| | TPC-DS 40 | 0.83 | 0.45 | 0.2 |
| Row groups are pruned by each integer key of a composite join | TPC-DS 72 | 9.5 | 3.3 | 1.8 |
| Union branches with another constant are dropped | TPC-DS 11 | 12.8 | 7.8 | 5.0 |
| A Bloom filter of several keys, from the build side's shuffle | TPC-DS 17 | 5.7 | 3.9 | 0.7 |
| Duplicates are removed before grouping sets, with the clustered keys below | `report_cube_distinct` | 10.7 | 4.0 | 3.1 |

A key filter used to compute its keys a second time, so TPC-H 4, 10 and 21 scanned a large table twice. A join now reads them from
the shuffle that it needs anyway. The filter was also built by one task from all keys, which an underestimate would have made a
straggler. Each source task now builds a part, and the parts are combined by word.

## Broadcasts on large workers

`segment_traffic` shuffled 1.9 GB of events to meet 139 MB of users, since one plan had to suit 1,000 workers of 256 MB.

| Option | Why or why not |
|---|---|
| Always plan the large broadcast, and fall back on small workers | A job switches plans once, and the fallback distrusts every estimate, so small workers would get a worse plan than before |
| Run the build stage first and decide from its size | Exact, but needs several switches per job and delays the probe stage |
| **The planner knows the registered workers, rounded to powers of two** | No new state. Membership is replicated and includes workers that are down, so a new driver derives the same plan |

## Kernels

| Change | Query | Before | After |
|---|---|---|---|
| A partial aggregation of clustered keys flushes at 1 MB; fixed-width groups are prefetched | `click_03`, `click_08`, `report_retention` | 1.83, 2.17, 3.62 | 1.08, 1.32, 2.34 |
| | `group_sparse_medium`, with uniform keys, which only the prefetch affects | 1.47 | 1.06 |

The second row may be mostly noise, so the first row's gain is between 15 and 40%.
Not timed by themselves: the Bloom filter in front of a join table, selections from bitmaps, the loops of Parquet's
conversions, dependent grouping keys, larger growth steps of group tables, and the first-key test of a top-N.

**Wrong guess: selection loops wait for their stores.** `selectNonNull` cost 4 ns per row in profiles, and each store's address
depends on the previous row. In a microbenchmark that loop takes 1.3 ns. Splitting it into flags and a compaction takes 1.6, and converting a bitmap
takes 0.14 at 2% selectivity and 1.6 at 95% bit by bit. The loops were bound by instructions on shared cores. So the gain came
from fewer passes: test the range before NULL, and convert bitmaps by a table of eight rows.

**A long loop is a slow loop.** The first join filter was built in calls of 131,072 slots. Workers compile a method by its call
count, so it stayed in profiling code and took 30% of `join_short_skewed`. It now takes 512 slots per call.

## One worker with 32 cores

Every pin takes one lock, so we expected a large worker to lose. It does not. Nightly at scale 1 on an idle 32-core machine at 35ed558,
three runs each, outputs not checked:

| Workers | Makespan, s | CPU, s |
|---|---|---|
| 1 x 32 cores, 96 slots | 19.6, 18.9, 19.2 | 557, 520, 536 |
| 4 x 8 cores | 20.3, 20.1, 20.0 | 580, 573, 565 |

Both use 1.7 times the CPU time of one core (320 s), which points to shared caches or hyperthreads. The lock was left alone.

## Not built at first

The [page cache](scan-cache.md), [the loops](scalar-kernels.md) and [several of the plans](avoidable-work.md) have since been built.

- **A cache of decompressed pages shared by jobs**, considered for the third time. It could save up to 17% of the night. But the first
  touch of a gigabyte costs 2 to 3.7 CPU s on these virtual machines, as much as decompressing it three times, and placement would have
  to follow files.
- **Sharing a CTE** between readers with other columns or filters (TPC-DS 2, 24, 39), and merging scalar subqueries of one table (9, 28).
- **Floating-point sums below a join** (`report_by_name`, 2.9 times DuckDB), which needs states to pass through it.
- **Loops for numeric casts and `round`**, which call a lambda per row (`report_buckets`, 3 to 5 times DuckDB).
- **Key filters from `HAVING`** (TPC-H 18), whose selectivity is known only at run time.
- **Cache-sized partitions in reducers.** First writes to cold pages and prefetch passes are about 20% of `user_visits`.

## All changes together

35ed558 against 78206da2, three alternating runs. Each suite had 8 cores of an otherwise idle machine, and the suites ran at the same
time. The clusters were cold, and outputs were not compared. One TPC-DS run of 78206da2 was lost to a race for ports, since fixed.

| Suite | Geometric mean over DuckDB 2.0.1, 35ed558 | 78206da2 | Queries above 1.5x + 0.1 s, before | After |
|---|---|---|---|---|
| TPC-H, scale factor 10 | 1.58, 1.59, 1.62 | 1.65, 1.66, 1.62 | 6 to 8 | 8 to 10 |
| TPC-DS, scale factor 10 | 1.69, 1.69, 1.70 | 1.72, 1.77 | 35 to 38 | 37 to 38 |
| The matrix's reports, ClickBench and H2O styles | 2.00, 1.85, 1.92 | 1.98, 1.98, 1.90 | | |

The target is a mean of 1 and no query above the bound: **missed**, and the means are about 3% worse. The sum of TPC-DS went from
83.9, 81.7 and 75.7 s to 83.1 and 77.3 s, and its CPU time from 452, 438 and 410 s to 433 and 397 s.

**Wrong guess: fixing the worst ratios moves the mean.** [The outliers](query-matrix.md) did go, but a few queries of 103 barely
move a geometric mean. Short queries seem to have become slightly slower, which cancels the gain. On a busy machine, with seven small queries alternating between the two
builds, the coordinators used 15 to 35% more CPU time per query, also for `SELECT 1`, and the workers about the same. So the cost is
per job and not in the plans or the [parser](spark-grammar.md). It has not been profiled; the history store is the first suspect.
