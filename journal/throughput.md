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

## From 1 to 16 cores: further attempts

An 8-core worker is idle only for the first 0.8 s, while the client starts and the first jobs are planned, and has no tail.
The rest of the loss is CPU time that grows with the cores. Makespans are of the nightly workload at scale 0.5 on an
8-core VM, whose identical runs differ by 10%.

| Attempt | Without | With | Kept |
|---|---|---|---|
| [Kernels are never inlined](jit-compilation.md) | 37.8, 37.8, 38.7 s; an earlier run lost 13 CPU s to one compilation | 42.1, 35.0, 39.3 s | Yes |
| [Late on-stack replacement](jit-compilation.md), not alternating | 42.1, 35.0, 39.3 s | 41.0, 37.6 s | Yes, for 4-core workers |
| [Dictionary hits take no lock](kernel-loops.md), 2 x 4 cores | 10.6 CPU s in shuffle buffering | 9.7 CPU s | Yes |
| [Spinning for the two central locks](small-pools.md), 2 x 4 cores | 51.6, 47.2 s | 46.8, 46.5 s | Yes |
| 12 task slots instead of 32, to touch less memory | 41.0, 37.6 s | 38.2, 40.0 s, and no less memory | No |
| Huge pages for the heap and code | 41.0, 37.6 s | 36.5, 37.4 s, but libzstd was as much faster | No |
| Less loop unrolling | 41.0, 37.6 s | 40.6, 38.2 s | No |

Together with the [kernel loops](kernel-loops.md) and the other commits in between. 16 cores, scale 1, seed 602,
alternating runs, outputs not checked:

| | `550ff54`, s | `e38746e`, s |
|---|---|---|
| Nightly, one worker with 16 cores | 26.4, 23.9, 25.4 | 22.2, 24.5, 23.6 |
| Nightly, 4 workers x 2 GB: no gain is shown | 26.4, 26.3, 28.9 | 25.4, 27.7, 26.9 |
| Telemetry, 4 workers x 2 GB | 9.7, 9.9, 10.3 | 9.1, 8.5, 10.0 |

The speedup at `073386f`, seed 603, with the coordinators on the same cores and every output checked:

| Series | Makespan, s | CPU, s | The VM's wait for its host, core seconds | Speedup of the median |
|---|---|---|---|---|
| 1 core | 320.5, 319.7, 316.6 | 318, 318, 315 | 960, 17, 15 | |
| 16 cores, alternating with those | 23.1, 34.1, 44.0 | 349, 481, 507 | 0.1, 65, 187 | 9.4 |
| 16 cores, repeated afterwards on a new VM | 29.0, 22.5, 23.3, 26.5, 24.0, 22.7 | 344 to 444 | At most 4 | 13.5 |

The waits include the check, and the first also the computation of the reference results. A busy host may have slowed
the 1-core runs too, which would flatter the last row. So 13 is likely on a quiet machine, but no alternating series shows it.

One profiled 1-core run at scale 0.5 had not finished after 400 s, and its logs were lost. The same command then took
250 s, and no other 1-core run stalled. The cause is unknown.

## Series from 1 to 16 cores

| Series | 1 core | 16 cores | Ratio |
|---|---|---|---|
| One worker, 1 to 16 cores, alternating (073386f, seed 603) | 320 s (317 to 321) | 34.1 s (23.1 to 44.0) | 9.4 |
| The same 1-core runs, and six later runs on 16 cores | | 23.7 s (22.5 to 29.0) | 13.5 |
| Alternating again (e057aa8, seed 81147) | 318.1, 320.0, 298.1 s | 26.7, 27.6, 29.9 s | 11.5 |

In the two slow runs of the first series, the virtual machine waited 65 and 187 core seconds for its host, so 13.5 looked
like the true ratio. The repetition waited at most 4.3 core seconds and did not reproduce it. It cannot tell contention for
the host's caches from the seed or from a regression between the two commits.
