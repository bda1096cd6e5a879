# Tuning the peers under a memory cap

## Problem

The first comparison under 8 GB gave each peer one configuration, and reported that Comet did not finish and that
DuckDB failed a telemetry job. Both findings were wrong: with other settings, every peer finishes both workloads.

## Nightly workload, 8 GB, 16 cores

The machine's other cores were busy. Sizes are in MB.

| Engine | Configuration | Makespan, s |
|---|---|---|
| Comet | 4 executors, 640 heap + 512 off-heap | 4 jobs unfinished at 200 |
| Comet | 1 executor, 2,048 + 3,000 | The executor was killed; 18 jobs unfinished at 500 |
| Comet | 2 executors x 6 slots, 900 + 900, `MALLOC_ARENA_MAX=2` | 263 |
| Comet, chosen | 2 executors x 8 slots, 1,000 + 1,300, `MALLOC_ARENA_MAX=4`, driver 700 | 189, 167 with 2 failed jobs, 181 |
| Spark, chosen | 1 executor, 5,500, driver 1,024 | 215 in the trial; 202, 198, 200 |
| DuckDB | 4 GB limit, one job at a time | 111, 126 |
| DuckDB, chosen | 5 GB limit, one job at a time | 88, 104, 91 |
| Willow | 4 workers x 1,700 | 28, 33, 34 |

The engines ran in turn, except that DuckDB's last two runs at 5 GB came at the end, once 4 GB had proved slower.

For the telemetry workload on 8 cores, Willow had 2 workers x 3,300, DuckDB a 6 GB limit, Spark the configuration
above, and Comet one executor of 1,500 + 2,600. Comet retried 5 to 24 tasks per run for lack of memory.

## Smallest cap, 8 cores

| Engine | Cap, GB | Configuration | Result |
|---|---|---|---|
| Spark | 3 | 8 slots, 1,024 heap | 614 s |
| Spark | 2.5 | 6 slots, 850 heap | 881 s |
| Spark | 2 | 4 slots, 512 heap | 3 jobs failed |
| Comet | 4 | 4 slots, 640 + 700 | 674 s |
| Comet | 3 | 4 slots, 512 + 512 | 667 s; one executor was killed |
| Comet | 2.5 | 2 slots, 512 + 400 | 4 jobs failed |
| Comet | 2 | 2 slots, 480 + 256 | 34 jobs failed or were unfinished at 1,500 s |
| DuckDB | 3 and 2.5 | 8 threads, 1,000 limit | 261 and 343 s |
| DuckDB | 2 | 4 threads, 1,000 limit; 3 threads, 1,200 limit | 1 job failed in each |
| Willow | 1.5 | 2 workers x 256 | 85 s |
| Willow | 1 | 1 worker x 256 | 142 s |

Willow's floor is its three coordinators, not its workers. In 1 GB all 60 outputs were correct, but the run took
14 minutes with start-up, export and check, against 3 minutes on an earlier commit. The load average passed 30, which
suggests that the cgroup was evicting code pages; [the export was the cause](resident-size.md#the-whole-cluster-in-1-gb).

## Earlier comparison with ample memory

Scale 1, seed 3101, commit 3b76992, with 8 GB per worker or executor and 32 GB for DuckDB. The engines ran
alternately and every output was checked. The median comes first, then the range of three runs.

| Engine | Nightly, s | Jobs per hour | Telemetry, s |
|---|---|---|---|
| Willow | 32.1 (28.6 to 34.6) | 6,729 | 11.8 (10.1 to 13.1) |
| Willow with `--aot-cache off` | 37.7 (34.5 to 38.7) | 5,729 | 15.6 (13.5 to 16.0) |
| DuckDB 1.5.1 | 65.5 (60.8 to 68.1) | 3,298 | 24.7 (20.4 to 26.2) |
| Spark 4.1.2 with Comet 1.2.0 | 127.5 (113.5 to 138.5) | 1,694 | 36.0 (36.0 to 47.6) |
| Spark 4.1.2 | 191.0 (186.6 to 194.3) | 1,131 | 60.9 (57.8 to 62.2) |
| Willow, 256 MB workers with 96 slots | 52.8 (49.9 to 53.8) | 4,091 | |

In the comparison at d83e914, telemetry took 11.4, 14.3 and 14.9 s, because a window partition with 40% of the rows was
[split](window-splitting.md) while other jobs needed the cores. With the higher threshold of 9b076da it took 9.4, 9.8 and
10.4 s, directly after the 14.9 s run. Spark and Comet were 12% slower on the nightly workload than above, so part of
Willow's larger lead is the machine's load.
