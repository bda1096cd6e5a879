# Results up to 35ed558

Superseded by [results.md](results.md) where a figure was measured again.

Figures are measured unless they say otherwise, and every Willow output was checked against DuckDB, with row
order, unless stated. The machine is an AMD EPYC virtual machine, of which each engine gets 16
cores. Willow runs 4 workers x 4 cores with its defaults: three coordinators on the same cores, replication,
checksums and fsync on, and new JVMs, which start from the ahead-of-time cache.
Inputs are in the page cache. [bench/](../bench/README.md) has the workloads.

```sh
python bench/generate.py nightly --out data --seed 4101
taskset -c 0-15 python bench/compare.py --workload data "willow --worker-memory-mib 8192" duckdb
```

## Throughput

Scale 1, seed 4101, commit d83e914, with 8 GB per worker or executor and 32 GB for DuckDB. The engines ran
alternately, except that Willow's telemetry runs (9b076da) came last. The median comes first, then the range of three runs.

| Engine | Nightly, s | Jobs per hour | Telemetry, s |
|---|---|---|---|
| Willow | 30.3 (27.5 to 32.0) | 7,129 | 9.8 (9.4 to 10.4) |
| DuckDB 1.5.1 | 59.5 (44.7 to 65.4) | 3,630 | 22.3 (21.9 to 24.9) |
| Spark 4.1.2 with Comet 1.2.0 | 142.2 (128.6 to 149.2) | 1,519 | 38.0 (34.7 to 41.7) |
| Spark 4.1.2 | 216.8 (199.0 to 218.7) | 996 | 58.7 (55.6 to 64.6) |
| Willow, 256 MB workers with 96 slots | 44.3 (43.6 to 46.9) | 4,876 | |

The machine's other 16 cores were busy during these runs. That cost DuckDB most: on an idle machine it takes about
42 s, as below. The ahead-of-time cache holds classes and method profiles from generic training queries, and no
compiled code. With `--aot-cache off` the nightly workload takes 17% longer and telemetry 32% (3b76992).

Run one job at a time, every template of both workloads is faster than on Comet (one run each). So is every job
except the first of a cold cluster, which takes 1.2 s against 0.8 s on a warm Comet.

| Nightly workload, three runs | From | To | Ratio |
|---|---|---|---|
| Scale 0.25 to 2.5 on 2 GB workers (3b76992, seed 41) | 10.4 s (10.0 to 11.1) | 68.4 s (64.0 to 71.1) | 6.6 |
| One worker, 1 to 16 cores (e057aa8, seed 81147) | 318 s (298 to 320) | 27.6 s (26.7 to 29.9) | 11.5 |
| DuckDB, 1 to 16 cores (seed 31) | 604 s (597 to 607) | 41.9 s (41.8 to 46.7) | 14.4 |

JIT warm-up is a large part of the run at scale 0.25, which lowers the first ratio. The speedup on 16 cores misses
the target of 13: the same work takes 394 to 453 CPU seconds there, against 297 to 318 on one core.
The workers use 4.0 times the least CPU time of [the roofline](#roofline).
[The journal](throughput.md) has the gains of single optimizations.

## Less memory

This table has all of an engine's processes under one cgroup (`compare.py --memory-cap-mib`). The 8 GB columns
are three runs each, and Willow's nightly runs (d83e914) did not alternate with the peers'.
The last two columns are from 8-core machines (3b76992). The smallest
cap was searched in steps of 0.5 GB, with one run per configuration. [The journal](peers.md) has the
settings and the failed runs.

| Engine | Nightly in 8 GB, s | Telemetry in 8 GB, s | Smallest cap for the nightly workload |
|---|---|---|---|
| Willow | 31.5 (30.0 to 34.4) | 17.9 (16.6 to 18.3) | 1 GB, 145 s (6 cores, after 9914e77) |
| DuckDB | 90.8 (87.6 to 104.2) | 29.6 (28.3 to 30.8) | 2.5 GB, 343 s |
| Spark with Comet | 180.8 and 188.5; a third run failed 2 jobs | 90.9 (82.2 to 91.5) | 3 GB, 667 s, with one executor killed |
| Spark | 199.7 (198.4 to 201.8) | 113.5 (99.9 to 118.4) | 2.5 GB, 881 s |

## Latency

`bench/speed/latency.py` at 9b076da: a warm cluster on 16 cores, outputs not checked. Ranges are of three runs.

| Operation | Time |
|---|---|
| Two-stage job over 10 MB, submission to commit | p50 73 to 75 ms, p99 100 to 120 ms |
| `willow sql "SELECT 1"` | p50 0.49 to 0.52 s; 0.7 s for the first two calls to a new cluster |
| 20 million rows of two columns: import; export; CSV on standard output | 0.7 to 0.8 s; 0.5 to 0.6 s; 6.6 to 7.1 s |

## Packing

Measured on 8-core virtual machines (744ab6f unless stated). Each cluster learns on one night, and the variants then
alternate on three nights with new data. Every output matched DuckDB's, and no worker exceeded its limit. A machine's
speed drifts by up to 40%, so compare only runs in the same position of one group.

    bench/generate.py nightly --scale 0.35 --seed 61 --copy-jobs user_visits_d01_14 --out N1    # and seeds 62 to 64
    bench/memory/packing.py --nights N1 N2 N3 N4 --workers 1 --worker-cores 8 --worker-memory-mib 512 \
        "peak --set planner.size-factor=4" elastic "equal-share --task-slots 10 --set planner.size-factor=4"

The setup is calibrated so that `peak` leaves 40% of the cores idle at 512 MB: the night has a second copy of its
largest hot-key job. That favors `elastic`, so the unchanged night is shown too. The baselines' slots and partition
sizes are [tuned at each memory](packing-limits.md). Those marked * also broadcast fewer tables
(`planner.size-factor=4`), since their reservations leave no room for a shared one. `elastic` has its defaults.

| One worker | Policy | Makespan, s | Busy cores while work is queued | Active tasks | Spilled, GB |
|---|---|---|---|---|---|
| 8 cores, 512 MB | `elastic` | 25.1, 24.5, 26.6 | 96 to 97% | 75 to 83 | 4.5 to 4.6 |
| | `peak`* | 36.9, 39.2, 40.8 | 59 to 60% | 50 to 54 | 4.1 to 4.2 |
| | `equal-share`*, 10 slots | 27.0, 26.8, 28.6 | 95% | 71 to 76 | 5.3 to 6.7 |
| | `equal-share`, 10 slots | 31.6, 30.2, 30.0 | 90 to 92% | 65 to 69 | 9.4 to 9.9 |
| The same, on another machine (d83e914) | `elastic` | 27.7, 24.9, 25.7 | 96% | 76 to 81 | 4.5 to 4.8 |
| | `peak`* | 36.3, 39.4, 35.6 | 62 to 64% | 52 to 58 | 4.0 to 4.4 |
| | `equal-share`*, 10 slots | 31.1, 26.2, 28.2 | 93 to 94% | 67 to 78 | 6.0 to 6.5 |
| 8 cores, 256 MB | `elastic` | 43.5, 36.8, 41.0 | 65 to 67% | 75 to 87 | 6.2 to 7.9 |
| | `peak`*, 16 slots | 66.1, 60.1, 53.2 | 41 to 46% | 49 to 61 | 6.2 to 7.5 |
| | `equal-share`*, 6 slots | 44.0, 42.3, 42.3 | 62 to 63% | 74 to 75 | 8.7 to 9.4 |
| 8 cores, 1 GB | `elastic` | 20.5, 21.2, 22.6 | 98 to 99% | 73 to 79 | 3.3 to 3.9 |
| | `peak`, partitions at 60% | 25.5, 24.8, 25.0 | 80 to 82% | 71 to 74 | 2.0 to 2.3 |
| | `equal-share`, 16 slots, partitions at 35% | 21.5, 21.8, 25.0 | 94 to 100% | 88 to 101 | 2.6 to 6.1 |
| 8 cores, 512 MB, unchanged night | `elastic` | 28.7, 30.2, 27.2 | 92 to 94% | 70 to 78 | 4.0 to 4.2 |
| | `peak`* | 34.1, 35.6, 34.4 | 72 to 75% | 57 to 62 | 4.0 to 4.2 |
| 16 cores, 512 MB, unchanged night (511aa56, an idle machine, one night three times) | `elastic` | 14.8, 14.5, 15.9 | 90 to 92% | 206 to 230 | 4.4 to 4.6 |
| | `peak`, untuned | 24.6, 26.5, 27.5 | 61 to 67% | 125 to 140 | 7.9 to 9.5 |

| At 8 cores and 512 MB | Measured | Target | |
|---|---|---|---|
| Throughput against `peak`* | 1.47, 1.60, 1.53x; 1.31, 1.58, 1.39x | 1.5x | Missed in three of six runs |
| Active tasks against `peak`* | 1.4 to 1.6x | 2x | Missed |
| Busy cores while work is queued | 96 to 97% | 90% | Met |
| Throughput against `equal-share`* | 1.05 to 1.12x | 1.2x | Missed |
| Spilled bytes against `equal-share`* | 0.7 to 0.85x | 0.5x | Missed |
| The same two, with only its slots tuned | 1.26, 1.23, 1.13x; 0.46 to 0.49x | | Met at the median |

A core is busy while a task holds it; the processes' CPU time under `elastic` is 83 to 88% of the cores.
Throughput is flat in the slot count. The default was the fastest in two of three runs, and the means are within 4%:

| Slots | 8 | 12 | 16 | 32 (default) | 64 |
|---|---|---|---|---|---|
| Makespan, s | 27.5, 20.9, 20.1 | 26.6, 23.3, 19.8 | 26.7, 24.5, 19.5 | 26.5, 24.4, 18.9 | 27.6, 22.6, 19.1 |

Three limits explain the misses:

- `mean_active_tasks` follows throughput, since tasks last a tenth of a second. Filling 40% idle cores gives at most 1.67x.
- A tuned `equal-share` also keeps the cores busy, and most spilled bytes are shuffle output under either policy.
- A 256 MB worker with 8 cores can grant 85 MB, and a scan needs 12 to 16 MB. Give a worker at least 64 MB per core.

### Prediction

The variants of `elastic` set `scheduler.prediction-percent` to 0, 10 or 1000, or `scheduler.history-nights` to 0.

| Makespan, s | 1 x 8 cores x 512 MB, as above | 2 x 4 cores x 256 MB, unchanged night | 2 x 4 cores x 256 MB, telemetry at scale 0.5 |
|---|---|---|---|
| Least loaded, no predictions | 33.6, 28.5, 23.8 | 40.0, 38.2, 41.2 | 12.1, 14.0, 13.1 |
| Profiles | 27.4, 27.1, 22.0 | 31.8, 36.1, 32.6 | 11.5, 11.2, 10.7 |
| **Gain in throughput; target 10%** | 23, 5, 8% | 26, 6, 26% | 5, 25, 22% |
| Predictions 10x too low | 25.3, 23.9, 25.0 | | 11.9, 11.0, 8.7 |
| Predictions 10x too high | 28.1, 26.7, 25.7 | | 10.7, 10.0, 7.6 |
| No history | 30.3, 25.8, 29.6 | | 11.1, 10.7, 7.7 |
| **Their throughput against profiles, over the three nights; target 85%** | 103%; 95%; 89% | | 106%; 118%; 113% |
| Error in peak memory, first night; second night | 22%; 7% | | 42%; 7% |

The gain includes admission and job order as well as placement. One run without history reached only 74%. The
telemetry machine sped up during its third night, which inflates the figures above 100% and that night's gain.
Perfect knowledge adds nothing to profiles in the [simulator](#simulator).

### Slowdown

Measured with `bench/memory/slowdown.py --nights N1 N3 --workers 1 --worker-cores 8 --worker-memory-mib 512`, in three runs
with checked outputs.

| Third of the night's jobs | p99 slowdown from admission | From submission |
|---|---|---|
| Small | 68.4, 11.4, 13.5 | 68.5, 11.5, 13.5 |
| Medium | 27.5, 17.1, 18.4 | 27.5, 17.2, 18.5 |
| Large | 21.5, 16.0, 18.5 | 21.5, 16.0, 18.5 |

From submission, a job's time alone includes the jobs whose tables it reads.

A small job takes 48, 34 and 44 ms alone. At priority 1 during the night its median is 1.9, 2.1 and 1.8 times that
(target 3). The slowest of each run's about 40 submissions took 600, 130 and 110 ms, so two of those miss the target.

A join of 100 million rows takes 2.5 to 2.7 s with 30% of them on one key, and 2.3 to 2.6 s on uniform keys:
1.01x at the median (target 1.3).

### Simulator

Of 22 runs that `willow simulate` was not calibrated on, 20 are within the target of 15%. The other two miss it, at
-15.1% and -15.7%. The mean absolute error is 6%. The costs were fitted to the same workloads and 8-core virtual
machines, at other scales and seeds. Workers are warm and outputs are checked (c168464; the marked runs on 653f8e2).

Each prediction is the mean of two, from runs with 8 GB directly before and after the measured one. Those two runs
differ by up to 18%. Of the 44 single predictions, 41 are within 15%, and the worst is 25% too slow.

```sh
PYTHONPATH=bench python -m memory.record_simulator_runs peak:1x8x512 elastic:2x4x256 --nights N1 N2 N3 --out runs.jsonl
PYTHONPATH=bench python -m memory.calibrate_simulator --test runs.jsonl --disk-bandwidth=2200m
```

| Workload | Workers x cores x MB | Policy | Measured, s | Error |
|---|---|---|---|---|
| Nightly, scale 0.15 | 1 x 8 x 256 | `elastic` | 14.3, 15.0 | 6%, -4% |
| | | `peak` | 19.7 | -5% |
| | 1 x 8 x 512 | `elastic` | 10.4, 9.8, 11.1† | -4%, -1%, -5% |
| | | `peak` | 14.0, 12.5 | **-15.1%**, -7% |
| | | `equal-share`, 8 slots | 13.0, 11.5 | -10%, -6% |
| Telemetry, scale 0.8 | 1 x 8 x 256 | `elastic` | 21.1, 21.6 | -11%, **-15.7%** |
| | 1 x 8 x 384 | `elastic` | 13.4† | 3% |
| | | `peak` | 18.5 | 2% |
| | 1 x 8 x 768 | `peak` | 13.5, 13.9 | 13%, 0% |
| | 2 x 4 x 256 | `elastic` | 14.8, 14.5 | 6%, 6% |
| | 2 x 4 x 512 | `equal-share`, 4 slots | 13.7, 13.5 | -6%, -3% |
| | 3 x 2 x 1024 | `elastic` | 12.5, 11.9 | 1%, 5% |

Spilled bytes are less accurate: up to 70% too low. Runs with less warm-up, on an earlier build, were predicted 14%
too fast on average.

The following night is **simulated** (f46612b), far beyond the sizes that were validated. It has 6,000 jobs with
heavy-tailed sizes, which read 180 TB of files in 8 million tasks. Its input is a report of the nightly workload at
scale 0.2. A night of this size takes about a minute to simulate on 8 idle cores, and twice that under `peak`.

```sh
willow simulate night.json --workers 400 --worker-cores 48 --worker-memory 128g --copies 100 --scale 305 --size-spread 1
```

| Workers | Policy | Half of the jobs done, s | 99% done, s | Makespan, s | Busy cores | Spilled, TB |
|---|---|---|---|---|---|---|
| 400 x 128 GB | `elastic` | 30 | 156 | 208 | 94% | 0.0 |
| | `elastic`, perfect knowledge | 30 | 155 | 206 | 95% | 0.0 |
| | `elastic`, least loaded, no predictions | 177 | 182 | 201 | 93% | 0.0 |
| | `peak` | 31 | 156 | 207 | 94% | 0.0 |
| | `equal-share`, 96 slots, not tuned | 37 | 159 | 288 | 67% | 3.0 |
| 100 x 128 GB | `elastic` | 109 | 616 | 780 | 97% | 0.0 |
| 400 x 4 GB | `elastic` | 112 | 568 | 920 | 26% | 151 |

- With 2.7 GB per core, memory does not limit this night. Adaptive stages split the hot keys, so even `peak` fills
  the cores, and `elastic` gains nothing over it. Profiles let the median job finish six times sooner.
- Without the split of hot window partitions, one task of 158 GB sets a makespan of about 2,500 s.
- With 4 GB, shuffles no longer fit in memory, and the disks (1 GB/s each) are 95% busy while tasks are queued.
- These queries cost about 20 core-seconds per GB of files. A real night's queries may cost far more, so size a
  cluster from its own report.

Prediction also gains little time where memory is short. Telemetry at scale 1 on 2 x 4 x 256 MB takes 19.7 s without
predictions, 19.4 s with profiles and 19.3 s with perfect knowledge, and spills 10.6, 6.6 and 6.6 GB (**simulated**,
medians of three seeds).

## Scale

Measured with `bench/scaling/scale.py` on 8-core virtual machines with TLS. Their network is a tunnel that uses the hosts'
cores, and their speeds differ by up to 2x.

### A thousand workers

1,000 workers x 256 MB (`--worker-cores 4`) on 25 hosts, and 3 coordinators on three more, at commit 5c507f3. The workload
is `generate.py nightly --scale 0.3 --nights 100`: 6,000 jobs. Each column is one run on a new cluster, whose outputs were
exported and checked while it ran. A worker has a fifth of a core, so these runs test robustness, not speed.

| | Undisturbed | With faults |
|---|---|---|
| All workers joined after, with the ahead-of-time caches built | 30 s | 16 s |
| Makespan | 438 s | 471 s (+8%) |
| Outputs equal to DuckDB's, with order | 6,000 | 6,000 |
| Attempts, and retries among them | 265,930; 0 | 242,971; 7,096 |
| Spilled | 647 GB | 772 GB |
| Workers that spilled and paused a task | 708 of 1,000 | 812 of the remaining 960 |
| Memory kills and watchdog reports | 0 | 0 |
| Peak resident size | 252 MiB, including two later wide shuffles | 248 MiB |

The faults began after 70 s, with three tasks assigned per slot: a host with 40 workers was destroyed, the leader was
killed and restarted after 60 s, and 53 workers froze for 60 s. That run's attempt counts omit what the killed leader had
started for unfinished jobs. It ran second, on VMs whose memory was already touched, which favors it.

On 16 cores of one machine, 250 workers x 256 MB start with one `cluster up` in 23 s, and run the nightly workload at
scale 0.1 correctly in 70 s.

### Weak scaling

One worker x 8 cores x 16 GB per host, 60 nightly jobs at scale 0.2 per host, and coordinators on a further host. The
same 16 hosts ran the same 960 jobs as eight clusters of 2 and as one of 16, three times after a discarded run, at commit e6e74b2. The
outputs of the large cluster and of one small one were checked.

| Hosts per cluster | Makespan | Efficiency of 16 hosts against it |
|---|---|---|
| 2, harmonic mean of the eight medians | 24.5 s | 110% |
| 2, fastest and slowest median | 18.4 and 36.2 s | 83% against the fastest |
| 16 | 22.7, 22.0, 22.3 s | |

The large cluster probably gains by moving work away from slow hosts and links. It also writes a third copy of each table.

`bench/scaling/network.py` measures each host's received bytes, for plain TCP and while the job of `generate.py bulk_shuffle` transfers.

| Limit | Measured | Shuffle |
|---|---|---|
| Disk, direct writes | 1.0 to 2.2 GB/s | |
| Network, 16 hosts, alternating runs | 326 to 336 MB/s per host | 263 to 290 MB/s in six runs; 83% by the means |
| Network, 2 hosts, one capped at 50 MB/s | 50 MB/s to it, 37 from it | 50 and 36 to 41 MB/s |

## TPC-H and TPC-DS

| Sum of query times | Willow | DuckDB 1.5.1 | Spark 4.1.2 | Queries slower than Spark |
|---|---|---|---|---|
| TPC-H, scale factor 10, 22 queries | 25.3 s | 13.4 s | 163.3 s | 0 |
| TPC-DS, scale factor 1, 99 queries in 103 parts | 18.5 s | 8.3 s | 212.6 s | 1 |

[tpc-timings.csv](tpc-timings.csv) has each query's median of three runs, one query at
a time, on an 8-core virtual machine. Willow and Spark have 2 workers x 4 cores x 8 GB. Willow's and
DuckDB's runs alternate; Spark's are separate, on JDK 17.

## Roofline

These figures are from one run (7418af3) on an 8-core virtual machine: scale 1, 2 workers x 4 cores, a cold JIT, and
outputs not checked.

### Limits

JMH measures memory and devices on all cores at once, because cores share caches and memory channels.

| Operation | Time of one core, ns | Rate |
|---|---|---|
| Decompress a byte of the workload's pages with libzstd | 1.03 | 0.97 GB/s per core |
| Compress a byte of the outputs' pages at level 1 | 2.31 | 0.43 GB/s per core |
| Copy a byte | 0.10 | 9.8 GB/s per core |
| Probe a table in the L2 cache | 1.1 | |
| Probe a table in memory, independent cache misses | 14 | |
| The same, dependent cache misses | 176 | |
| Transfer a byte over loopback TCP | 0.18 | 5.6 GB/s per core |
| Write a byte to disk | 3.45 | 2.3 GB/s in total |

### Distance from the limits

Row counts come from DuckDB's profiles, so a poor plan does not raise its own bound. Only the bytes on the
network (9.1 GB) and of the outputs (2.3 GB) are Willow's. A probe is a cache miss above 32,768 keys.

| Operator | Least work | Least CPU, s | Measured, s | Ratio |
|---|---|---|---|---|
| Scan | Copy and decompress the columns' share for the selected rows | 55.4 | 89.1 | 1.6 |
| Aggregation | A probe per row | 7.9 | 70.8 | 8.9 |
| Shuffle | Two copies of the transferred bytes | 1.4 | 66.5 | 48 |
| Sort and window | A probe and two copies per row | 9.7 | 52.3 | 5.4 |
| Write | Copy and compress the pages | 16.9 | 49.3 | 2.9 |
| JVM and scheduling | None | 0 | 28.7 | |
| Expressions | None | 0 | 16.4 | |
| Join | A probe per row of both inputs | 5.2 | 12.3 | 2.4 |
| Network | Transfer the bytes | 1.6 | 11.1 | 6.9 |
| **Total** | | **98** | **397** | **4.0** |

On 8 cores the bound is a makespan of 12.3 s, and the profiled run took 52.2 s. The disk needs 2.0 s for both replicas
of the outputs, so the workload is CPU-bound.

Shuffle and aggregation have the largest gaps, over 60 s each. The shuffle's bound is also the loosest: it
allows nothing for partitioning rows, encoding or checksums.

## Fault tests

Unless noted, figures are measured on 8-core virtual machines, whose speed differs by up to a factor of two.

| | Random faults | Separate machines |
|---|---|---|
| Options | `--namespaces --check-storage`, seeds 2001 to 2020 | `--cluster DIR --concurrent-rounds 4` |
| Workload | A night at scale 0.08 | A night at scale 0.15, and six jobs of `edge_cases` |
| Faults | 240, 20 of each default kind | 7 |
| Violations | 0 | 0 |
| Spilled | 6 to 16 GB per seed | 43 GB |
| Table digests | 9,060 | 396 |
| Acknowledged writes; reads | 6,902; 5,465 | 96; 59 |
| Scripts; cancellations | 1,225; 1,700 | 17; 45 |
| Complete results; exports | 348; 351 | 20; not run |
| Results; exports that reported an error during a coordinator's fault | 5; 2 | 1; not run |
| Largest resident size of a 256 MiB worker | 231 MiB | 227 MiB |

With `--cluster DIR` the clients use a running cluster, and the faults come from outside. The cluster itself
then computes the digests of tables above 250,000 rows, and row order is checked on a sample of that size.
Five 4-core machines with two workers each go through a partitioned leader, a one-way partition, a disk
limited to 20 IOPS, two power losses of all hosts, the destruction of the leader's host and, after repair,
that of a second host.

`generate.py edge_cases` writes jobs that a night lacks: large plans, 14 MB rows and hot windows. With
`--set planner.size-factor=100` they also split windows and switch plans at a small scale.

[The journal](fault-testing.md) lists further variations, each run's commit, and the promises that no
run checks.

### Cost of a fault

`python -m faults.recovery_cost FAULT --workload DIR --worker-cpu 0.65`: scale 0.4, 10 workers of 1 GB
with a fixed CPU quota, and a permanent fault after 20 s.

| Fault | Makespan in three alternating runs, s | Mean increase | Pairs | Target |
|---|---|---|---|---|
| None | 39.6, 34.4, 36.0 | | | |
| One worker killed | 36.7, 39.9, 36.8 | 3.1% | -7.4% to 16.0% | 15% |
| One worker frozen | 40.4, 40.0, 39.5 | 9.0% | 1.9% to 16.3% | 20% |

Undisturbed runs differ by 15%, so these means are rough; the lost capacity alone costs 5%. Despite their
quotas, the survivors need up to 10% less CPU time once a neighbor on the same machine stops, so separate
machines would show a higher cost. On an [overloaded host](../docs/control-plane.md) a frozen worker is detected
after 15 s instead of 2.5 s.

In five runs with a killed leader, the log commits again after 1.0 to 1.6 s, and a new job after 1.6 to
2.2 s (target: 5 s). No task is retried, and no finished stage is seen to run again.

### Crashes during a commit

`CommitCrashTest` stops real processes with a debugger at the entry and the exit of twelve steps, from the
submission to the deletion of the old files, and kills that process or all of them. In all 48 cases a
reader sees the old or the new table, and the job commits once. `bin/test` runs two cases.

```sh
mvn -pl tests -am package -Dtest=CommitCrashTest -Dwillow.crash.all=true
```

### Flipped bits

With `--kinds flip-spilled --faults 60 --interval 2`, 152 attempts fail on corrupt shuffle output and 4 on
corrupt operator state, and all 600 digests agree.

### Soak

`--soak-minutes N` injects faults for N minutes and adds eight clients with small queries. A restart would hide
a leak, so two workers and one coordinator get only the faults that keep their process. The run fails if a
median of the last quarter exceeds that of the second by 5% (10% for disk) and by a small absolute margin. In
the first quarter code is compiled and the job history fills, which takes about 25 minutes. Disk is the
data directory; the rotated logs are not counted.

`--seed 10 --namespaces --check-storage --soak-minutes 120` ends with no violation after 555 faults and 369,000 jobs.
Values are the medians of the four quarters. The largest resident size of any worker is 248 MiB.

| Node | Resident MiB | Outside the pool | Heap after collection | Descriptors | Threads | Mean disk MiB |
|---|---|---|---|---|---|---|
| Worker | 229, 230, 231, 231 | 136, 137, 138, 138 | 9, 10, 10, 9 | 82, 86, 82, 82 | 57, 57, 56, 56 | 398, 413, 415, 427 |
| Coordinator | 285, 312, 305, 322 | | 54, 63, 62, 66 | 120, 121, 120, 121 | 87, 91, 90, 88 | 13, 13, 11, 12 |

The coordinator's memory still grows, and seed 11 fails that check with 14% more heap. Its
[bounded histories](soak.md) of expired run ids and stage profiles are not full after two hours.
