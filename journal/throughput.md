# Throughput with ample memory

The changes between `eca4e97` and `ad99eb1`, together and one at a time. Every list is of alternating runs.

## Together

Idle 16-core machine, 4 workers x 4 cores x 8 GB, scale 1, seed 31, cold, outputs not checked.

| Workload | `eca4e97`, s | `ad99eb1`, s | Ratio of the medians |
|---|---|---|---|
| Nightly | 35.9, 32.0, 33.1 | 32.2, 28.2, 33.0 | 1.03: the ranges overlap, so no gain is shown |
| Telemetry | 14.5, 13.2, 13.9 | 10.8, 9.7, 10.5 | 1.32 |

## One at a time

8-core virtual machines. A single job ran alone on a warm cluster; a workload ran cold.

| Change | Measured | Without, s | With, s |
|---|---|---|---|
| [Ahead-of-time cache](aot-cache.md) | Telemetry, makespan | 19.1, 20.1, 18.5 | 17.0, 17.9, 16.1 |
| Huge pages requested in advance | Nightly at scale 0.5 on one worker, makespan | 36.4, 35.6, 33.6 | 29.1, 31.8, 29.8 |
| [Broadcasts of up to 64 MB](join-planning.md) | `crash_archive`, CPU | 17.0, 15.0, 14.5 | 13.3, 11.1, 10.6 |
| [Paired MIN and MAX, with prefetching](hash-aggregation.md) | `crash_signatures`, CPU | 9.8, 7.9, 9.5 | 7.3, 5.9, 4.6 |
| [Streaming sliding sums](window.md) | `latency_spikes`, CPU | 9.2, 9.0, 7.9 | 6.8, 6.1, 5.7 |
| AVG split beside DISTINCT aggregates | `visit_summary`, CPU | 3.0, 3.0, 3.2 | 2.3, 1.9, 1.9 |
| [Interleaved join probes](hash-join.md) | `rule_breaches`, CPU | 6.2, 6.9, 7.3 | 5.4, 5.7 |

Not measured by themselves: the pool's stack of free blocks, the client's class archive, the row-group write buffer,
256 KB reads of stored tables, and the `dontinline` list.

Task sizes gave nothing. In the unit of aot-cache.md, the nightly workload costs 5.11 and 4.89 unchanged, 5.05 and 4.79
with scan tasks of at least 24 MB, 5.62 and 4.95 with shuffle tasks of at most 16 MB, and 5.18 and 4.78 with 8 slots.
[A cache of decoded pages](parquet-reader.md) also stayed out.

## From 1 to 16 cores

A worker with 8 running tasks often had only 2 or 3 busy cores. When the pool grew, it called `madvise` under its lock,
and that call waits for every page fault in progress. The call is now made in advance, which took 8 cores from 84% to
94% busy. The gain appears only where the hypervisor has yet to back the memory: one worker on the 16-core machine went
from 45.7, 28.6, 28.9 s to 32.2, 29.4, 28.8. Telemetry on 4 workers there got slower, from 10.7, 10.3, 10.2 s to
11.8, 11.0, 10.7. Five pairs on another machine showed no difference, and the cause is unknown.

Nightly workload, scale 1, seed 31, 32 GB, `ad99eb1`, outputs not checked. The six 1-core runs were concurrent, on
separate cores, which may have slowed them and so raised both speedups.

| Engine | 1 core, s | 16 cores, s | Speedup |
|---|---|---|---|
| Willow, one worker | 327, 324, 332 | 30.2, 29.0, 27.5 | 11.3 |
| DuckDB | 597, 604, 607 | 46.7, 41.8, 41.9 | 14.4 |

The 16 cores are about 93% busy, but use 409 to 451 CPU s. Shared caches and memory channels are the likely cause;
no hardware counters confirmed it. One later run of each size (`3b76992`, seed 3101) had its outputs checked: 385 s on one
core of the busy machine, and 27.6 s on 16.

A large window partition or a hot aggregation key still runs on one core. Neither workload ends with such a task,
because other jobs fill the cores, so splitting them was not built.
