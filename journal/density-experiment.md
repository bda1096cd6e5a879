# An experiment for twice the work on a machine

## Problem

The goal is twice the tasks per machine. `elastic` had 1.7 to 2.0 times the throughput of `peak` only at [about 110 MB per core](slow-disks.md#results),
and the first user has 2.7 GB. There `peak` also ran without packing, which needs no elasticity. The disks had no seeks, and no baseline killed
anything. This entry fixes the experiment. It changes nothing in `elastic`.

**Unless they are marked as from 32 idle cores, figures are from a virtual machine of 32 cores that others were using, at a load average of 45 to 150.** Times and the kernel's count
of busy cores show that load more than the policy. The fraction of the cores that tasks hold hardly depends on it, so the calibration uses that.

## Baselines

| Decision | Reason | Rejected |
|---|---|---|
| `kill` reserves the largest peak that the stage had on the previous night | The user reserves for the worst case, before the night | Raising it after tonight's first tasks, as `peak` does |
| A request above the reservation is refused, and the task ends at its next safe point | Operators already unwind there for a cancellation | Throwing from the request, where no operator expects it |
| The worker restarts the task with its rank | The path for wide rows exists. No scheduling delay or retry limit is charged to the baseline | A failure that goes to the driver |
| A task that reserves the whole pool spills | Every job finishes, so the outputs can be compared | Failing the job, as the user's system would |
| `peak` and `kill` get all packing mechanisms, and the same buffer sizes | Freeing, compression and sizing need no elasticity | |
| Their reservations leave 1/32 of the pool, and never revoke a shared table | [A broadcast join had spilled 3 GB](packing-limits.md#tuning-the-baselines) | Lending unused reservations, which is elasticity |
| `peak` learns on the timed night itself | Perfect knowledge of each stage's worst case | Each task's own peak: that idles no core, and is not the user's problem |

`kill` is thus kinder than a real system: a kill loses only the task's own work, here a few seconds. Figures for `peak` in earlier entries are without packing.

## Disks

`DiskThrottle` models one head. An operation costs its bytes over the bandwidth, plus 1 / operations-per-second unless it starts where the previous one
ended, in the same direction. The reads of one batch are served in offset order. Different threads' operations are not reordered, and a short gap
costs a whole seek, so it is harsher than a disk with a deep queue. A "read" in the worker's report is one that needed a seek. Table files are not throttled.
The default is the user's machine: a disk of 150 MB/s and 150 operations per second for every 4 cores.

## Workload

Every 2 cores add six jobs, which are all submitted at once. All read one table of 4 million compact rows (15 MB), under names of their own, because
profiles are stored by plan.

| Jobs | Work | State |
|---|---|---|
| 2 sorts, 2 aggregations | A shuffle of 26-byte rows by session. Then a broadcast join widens each row to 4 KB, and a window or a GROUP BY holds them | 17 GB each, in 40 to 60 tasks of about 300 MB |
| 2 shuffles | An eighth of the rows are widened before the shuffle | 2 GB of shuffle output each |

The four stateful jobs have a hot key of 0, 0.8, 1 and 1.25 times `skew` x 270 MB. Each seed deals these factors to other jobs, and has other keys and values.
So all nights have the same work, and last night's reservation is too small for some jobs and too large for others. A hot task grows from its minimum of a few MB to
3 to 5 GB in 2 to 4 s. Rows compress about fourfold. DuckDB checks each output with an equivalent query that needs no state.

What failed on the way:

| Attempt | Outcome |
|---|---|
| Hot keys in the shuffle itself, with the default task size | Not run. Reducers have 64 MB, so 20 times that fits in one core's 2.7 GB, and `peak` would idle nothing. A key of 5 GB would be split |
| Tasks that may end early, the default | The hot task was restarted in phases, which depends on its measured speed. Its peak then varies with the machine's load. All policies now keep tasks whole |
| Learning with all jobs at once | Without history, four hot tasks started together and had spilled 11 GB after 85 s, with no job finished. A task that was short records too low a peak. Now one job learns per 10 GB |
| LAG over the wide rows | A hot task of 4.5 GB, alone in a pool of 10 GB, spilled 4.2 GB and took 144 s. Presumably the window spools a second copy in unpinned pages, which no reservation or prediction counts. ROW_NUMBER does not spill |
| A joined table of 4 MB at a quarter of the size | It was not broadcast, so the wide rows were shuffled: 41 s for a stage with 8 s of CPU time. It now has 250 KB |

The last three are also measurements of what a spill costs on this disk. The workload avoids them, so `elastic` with good history and all memory hardly
spills or revokes: that comparison measures admission. Half the memory and wrong predictions supply the pressure.

## Calibration

Idle cores of `peak` while tasks were queued, on 4 cores with seed 101, one run each.

| Size | Skew | Default: 16 slots | 64 slots | Other |
|---|---|---|---|---|
| A quarter | 10 | 28% | 27% | |
| | 12 | 39% | 42% | Only `free` of the packing mechanisms: 41% |
| | 13 | 41% | | |
| | 14 | 45% | 43% | 256 slots: 45% |
| | 20 | 61% | 60% | |
| Full | 12 (seed 201) | 29% | | |
| | 14.5 | 36% | | |

No tuning moves `peak` by more than 3 points, so it keeps its defaults. **The skew for 4 cores is 15**, which the new seeds below confirm. My wrong guess was that the
quarter size would give the same value: a small worker has a smaller part of its memory as pool.

`kill` with 100, 125 and 160% of the previous peak (`scheduler.prediction-percent`) had 15, 3 and 3 kills, held 55, 53 and 44% of the cores, and took 13.3, 15.4 and
15.4 s, at a quarter of the size and a rising load. It gets 125%, which avoids the kills that are due to noise alone.

**I expected 32 cores to need about 20.** On 4 cores a pool holds 2 reservations of 4 GB and wastes the rest. On 32 it holds 20, or 2.5 for
every 4 cores. To confirm it, run this with skews of 15, 18 and 21, take the one whose `backlog_held_core_fraction` is nearest to 0.6, and store it in `CALIBRATED_SKEW`:

```sh
PYTHONPATH=bench python -m memory.density --seed 101 --nights 1 --skew 18 peak
```

### On 32 idle cores

`peak` with seed 101 and one checked night for each skew. The state was 14 times the pool, and no stage was underestimated.

| Skew | Cores held by tasks while tasks were queued | Busy by the kernel's count | Largest task, GB | Makespan, s |
|---|---|---|---|---|
| 17 | 78% | 72% | 6.0 | 59.2 |
| 20 | 73% | 69% | 7.0 | 59.3 |
| 23 | 70% | 67% | 8.0 | 65.8 |
| 29 | 64% | 59% | 10.1 | 73.9 |
| 35 | 60% | 57% | 12.1 | 70.9 |
| **24, with tables above 4 GB** | 58% | 55% | 8.4 | 58.6 |

35 was chosen first. Its stages then showed why the idle fraction had risen so slowly: an aggregation's table was limited to 4 GB, so half of the hot
tasks reserved only that and kept the rest in unpinned pages. With [that limit removed](large-task-packing.md#other-changes), **the skew is 24**. Three new seeds gave 59, 59 and 61%.

## First figures

`memory.density --cores 4 --seed 301`: 10.7 GB, one disk, 12 jobs with 14.8 times the pool as state, and three new seeds with alternating policies. It took 12 minutes. All outputs matched.

| Seeds 301, 302, 303 | `elastic` | `peak` | `kill` |
|---|---|---|---|
| Jobs per hour | 1,313, 1,630, 1,676 | 1,180, 1,420, 1,468 | 1,075, 1,077, 1,189 |
| CPU seconds | 65, 74, 66 | 64, 61, 64 | 63, 63, 63 |
| Busy cores by the kernel's count, % | 49, 70, 64 | 44, 50, 54 | 39, 40, 43 |
| Held cores during the backlog, % | 100, 100, 100 | 61, 55, 58 | 45, 47, 44 |
| Admitted tasks at a time | 6.5, 7.3, 6.8 | 3.4, 2.6, 2.9 | 2.2, 2.0, 2.2 |
| Kills | 0 | 0 | 8, 1, 4 |
| Stages that needed more than learned | 4, 2, 2 | 0 | 4, 2, 2 |
| Load average | 135, 86, 84 | 113, 84, 71 | 83, 76, 43 |

**The targets are not shown.** `elastic` had 1.11 to 1.15 times the throughput of `peak` (target 1.6), and 1.22 to 1.51 times that of `kill` (target 2). The machine gave its
four running tasks only 2 to 2.8 cores. The held cores bound the ratios on an idle machine at about 1.7 and 2.2. No run spilled, and none revoked.

Single runs at small sizes, with checked outputs unless they were cancelled:

| Target | Command | Result |
|---|---|---|
| Half the memory is no slower than `peak` | `density --cores 4 --size-divisor 4 --skew 12 --seed 201 --nights 1 "elastic --memory-mib-per-core 1365"` | Missed: 28 s, with 39% of the cores held and 0.9 GB spilled. `peak` with all memory took 8 to 11 s on seed 101, at a third of the load |
| Revocation within 5 and 50 ms | The same, which had 3 revocations | 13 and 13 ms |
| | The same with `--set=scheduler.prediction-percent=25` and a fast disk: 29 revocations | 72 and 182 ms. So few samples at this load prove nothing |
| A spilled shuffle within 1.5 times its bound, with reads of 1 MB | `spilled_shuffle --cores 2 --memory-mib-per-core 128 --memory-multiple 5 --partitions 200 --disks 2`: 10 times the pool | Missed: 94 s against 8.1 s, or 11.7 times. 25,000 reads of 44 KB, whose seeks take 84 s |
| | 512 MB, 5.9 times the pool, 1,000 partitions | Cancelled after 90 s with 106 of 503 reducers finished; reads of 19 KB |
| | 1,280 MB, 2.6 times the pool, 30,000 partitions | Cancelled after 40 s, before the maps had finished |
| The last tenth is no slower than the second | `query_variety --cores 2 --memory-mib-per-core 1024 --scale 0.01` | 5.9 s against 5.0 s, with 6.9 against 8.4 CPU seconds. Tenths 3 to 9 took 5.2 to 6.4 s, so there is no trend |

Adjacent partitions are merged, so 30,000 partitions gave 15,414 reducers in a run that fitted in memory. Exporting and checking 2,000 outputs takes 5 minutes.

## Results on 32 idle cores

`memory.density` at 9a75f295 on virtual machines with 32 cores (AMD EPYC) and a worker of 85 GB. The policies alternated, and all outputs matched.

| Seeds 401, 402, 403 | `elastic` | `peak` | `kill` |
|---|---|---|---|
| Makespan of 96 jobs, s | 53.6, 48.6, 48.2 | 58.3, 56.8, 55.6 | 68.0, 72.7, 70.1 |
| CPU seconds | 1,442, 1,363, 1,359 | 1,045, 1,018, 1,024 | 949, 997, 1,000 |
| Held cores during the backlog, % | 100, 100, 100 | 59, 59, 61 | 48, 47, 49 |
| Busy by the kernel's count during the backlog, % | 90, 92, 92 | 56, 56, 58 | 45, 45, 46 |
| The same for the whole night, % | 84, 88, 88 | 56, 56, 58 | 44, 43, 45 |
| Admitted tasks at a time | 34.3, 33.2, 34.7 | 18.7, 19.3, 21.2 | 14.9, 15.6, 15.7 |
| Kills | 0 | 0 | 64, 77, 55 |
| Spilled bytes | 0 | 0 | 0 |

| Target | Result | Bottleneck |
|---|---|---|
| 1.6 times the throughput of `peak`, and twice that of `kill` | **Missed:** 1.09, 1.17, 1.15 and 1.27, 1.50, 1.45. Admitted tasks are 1.6 to 1.8 and 2.1 to 2.3 times as many | Admission is no longer one: every core is held. But the same work takes 33 to 38% more CPU time on 29 busy cores than on 18. The jobs mostly copy and checksum 4 KB rows, so shared memory bandwidth or hardware threads are the likely cause; no counter confirmed it. At the CPU time of `peak` the ratios would be about 1.5 and 1.9 |
| 95% of the cores busy | **Missed:** 90 to 92% during the backlog | Collector pauses take 2% (median 6 ms, at most 17). The coordinator shares the cores, and tasks that block on the pool's lock keep theirs |
| With half the memory no slower than `peak` | 58.6 s against 58.3 s, on seed 401 only; 4.4 GB were spilled | The last quarter runs only hot tasks, which fill the memory |
| Revocation within 5 and 50 ms at p99 | **Missed:** 117 and 503 ms in 389 revocations (`--cut-budget`, seed 404, fast disks, while another process checked outputs). The 3 revocations of the run above took at most 5.4 and 5.5 ms | Not traced. 503 ms is the revocation timeout. From the code, a sort of gigabytes frees nothing once its output has begun, until it has rewritten its buffer as a run |
| The last tenth of 2,000 queries is no slower than the second | 2.5 s against 2.6 s, with 67 against 70 CPU seconds (`query_variety --scale 0.1 --seed 7`). All jobs committed, but **the check of the outputs did not finish** | |

## Why full cores cost more CPU time

The virtual machines have no hardware counters, and report one thread per core. So a C program ran fixed work on each of 1 to 32 pinned threads, on the
idle machine of the results below (AMD EPYC, family 25). `peak` keeps about 18 cores busy. Each cell is CPU seconds per thread, in two runs for 19 and 32.

| Work per thread | 1 thread | 8 | 19 | 32 | 32 over 19 | Total at 32 |
|---|---|---|---|---|---|---|
| A chain of dependent multiplications | 0.32 | 0.32 | 0.33, 0.32 | 0.33, 0.33 | 1.01 | |
| Independent additions | 0.51 | 0.58 | 0.75, 0.71 | 0.86, 0.83 | 1.16 | |
| Reading 2 GiB | 0.11 | 0.20 | 0.38, 0.38 | 0.57, 0.60 | 1.55 | 118 GB/s |
| Writing 2 GiB | 0.11 | 0.35 | 0.64, 0.63 | 1.04, 1.06 | 1.64 | 66 GB/s |
| The same with non-temporal stores | 0.09 | 0.23 | 0.40, 0.51 | 0.65, 0.60 | 1.38 | 110 GB/s |

The clock does not drop, but the virtual cores share physical ones, and **19 threads already saturate the memory**. The worker's profiles agree:

| CPU seconds, seeds 501 and 502 | `peak` | `elastic` | Added |
|---|---|---|---|
| Copying, mostly rows into new pages | 323, 306 | 397, 410 | 74, 104 |
| Checksums and prefetches, which read them back | 313, 294 | 419, 449 | 106, 155 |
| Hashing, within the cache | 70, 70 | 75, 74 | 5, 4 |
| The pool's and the scheduler's locks | 14, 15 | 18, 21 | 4, 6 |
| Page faults | 0, 0 | 6, 7 | 6, 7 |
| Everything | 955, 904 | 1,200, 1,265 | 245, 361 |

Nothing spilled. Locks and page faults are 4% of the added time, and memory traffic is 72%.

**The limit.** A night writes 1.1 TB of state and reads it once, which takes this memory 26 s; `elastic` needs 43 to 45. Going from 18 busy cores to 32
gains 1.8 / 1.16 = 1.55 times for work within the cache, and 1.1 times for work that streams. So no scheduler reaches 1.6 times `peak` with these jobs on this hardware.
What remains is to move fewer bytes. Non-temporal stores would save the read before each write, but the JVM has none. `memcpy` and `rep movsb` of 4 KB were no faster than plain stores.

### What was ours

A profile of `peak` on a machine of the same kind had 154 of 1,125 CPU seconds under the locks, mostly spinning. A cache line moves slowly between its groups of cores.

| Change | Own gain |
|---|---|
| `Reservation.freeAll` and spare pages: up to 32 pages for one acquisition. A group table no longer frees each page twice | On a busy machine of family 26, allocating and freeing operators' pages fell from about 1.7% of the CPU time (12 cores) to 0.6% (16 cores) |
| Local shuffle reads copy a resident page without a pin, and check afterwards that its span was not reused | Those pins were 0.9% of the CPU time on that machine, and are now below 0.1% |
| Both, with the lock that wakes all its waiters (ecad2f96) | 154 to 14 CPU seconds for `peak`, and 18 to 21 for `elastic`. They were not timed apart on idle cores |

### Results

Commit d474f670 with ecad2f96, under a profiler at 50 Hz, with checked outputs. The machine's time ended before the other variants of seed 503.

| Seeds 501, 502, 503 | `elastic` | `elastic`, half the memory | `peak` | `kill` |
|---|---|---|---|---|
| Makespan, s | 42.9, 44.9, 43.6 | 45.9, 48.3 | 54.7, 51.3 | 68.2, 69.7 |
| CPU seconds | 1,215, 1,281, 1,236 | 1,143, 1,181 | 965, 913 | 928, 937 |
| Busy by the kernel's count during the backlog, % | 93.5, 93.8, 93.6 | 83, 81 | 55, 56 | 45, 44 |
| Admitted tasks at a time | 33.0, 33.6, 33.0 | 29.9, 30.1 | 18.3, 18.7 | 15.6, 15.3 |
| Kills; spilled GB | 0; 0 | 0; 0 and 0.08 | 0; 0 | 49, 61; 0 |

| Target | Result | Bottleneck |
|---|---|---|
| 1.6 times `peak`, twice `kill` | **Missed:** 1.28, 1.14 and 1.59, 1.55 | Memory bandwidth, as above |
| 95% of the cores busy | **Missed:** 94% | Collector pauses take about 1%. The figure counts only the worker, and the coordinator and the profiler's client share its cores. The rest was not traced |
| With half the memory no slower than `peak` | Met on the two nights that ran: 0.84 and 0.94 of its time | |
| Revocation | **Missed;** see [the causes](revocation-latency.md#sorts-and-aggregations-of-gigabytes) | |
| A spilled shuffle within 1.5 times its bound | **Missed:** [1.52 and 1.74](shuffle-read-ahead.md#30000-partitions) | Short runs from the first seconds |
| The last tenth of 2,000 queries is no slower than the second | Met in one run on a busy machine, with all outputs checked: 5.1 s against 5.3 s, and 20 against 23 CPU seconds (`query_variety --seed 41 --scale 0.03 --cores 32 --memory-mib-per-core 512`) | |

## Open

- The hot task's size follows from its input, so it is predicted even on a night when its job had no hot key before. `scheduler.history-nights=0` and `scheduler.prediction-percent` remove or distort that knowledge.
- `willow simulate` now gives `peak` packing too. Its error against real runs was not measured again, and it refuses `kill`.
