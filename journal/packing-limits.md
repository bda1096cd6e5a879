# Why cores idle, and which idle cores packing can fill

## Problem

[Predicted admission](predicted-admission.md) left `elastic` at 1.14 to 1.57x `peak`, with 67 to 75% of the cores
busy. That was measured on one 256 MB worker with 8 cores, over the whole run, and nobody knew why the cores idled.

## Method

Run reports now have `busy_fraction_while_queued`. A temporary trace in `TaskScheduler` also charged every idle
core-second to the rule that refused the oldest queued task, and to what the admitted tasks were waiting for.

Runs are on 8-core virtual machines, whose speed drifts: compare within a row only. The exploratory runs in this
entry skipped the output check. The final ones in [the results](results-at-35ed558.md#packing) did not.

## Three kinds of idle core

| Cluster, workload, policy | Idle core-seconds | Memory, nobody waits | Memory, a task waits for I/O | Concurrency limit | Empty queue |
|---|---|---|---|---|---|
| 1 x 8 x 384, nightly 0.5, `peak` | 141 of 478 | 121 | 18 | 1 | 2 |
| The same, `elastic` | 7 of 339 | 1 | 3 | 1 | 2 |
| 2 x 8 x 512, telemetry 1, `elastic`, a shared disk | 53 of 261 | 1 | 35 | 5 | 12 |
| 1 x 8 x 256, nightly 0.25, `elastic` | 72 of 230 | 39 | 2 | 29 | 2 |

1. **Reserved and unused.** Most of `peak`'s idle time is one stage. The window of `user_visits_d01_14` has 90 tasks,
   one of which holds the hot key, so each reserves the whole pool. This is the first user's problem, and `elastic`
   removes nearly all of it.
2. **No room to overlap I/O.** Reducers are sized to fill the pool at one per core, so no further task fits while
   one waits.
3. **Really full.** A 256 MB worker with 8 cores can grant 85 MB. A scan needs 12 to 16 MB, mostly for one Parquet
   page and dictionary per column, so six tasks fit. No policy can fill these cores.

The earlier setup reached 40% idle cores mostly by the third kind, which was the mistake. The first user has 2.7 GB
per slot.

A wrong guess was that 8 cores in one process cost more CPU than two workers of 4, through lock contention. The
comparison had also halved the memory. At 512 MB each, 1 x 8 took 221 CPU seconds and 2 x 4 took 232 (nightly 0.5),
or 141 and 152 (telemetry).

## Choosing a setup

The smallest worker is 256 MB, so a size whose half can be run is at least 512 MB.

| Candidate, at 512 MB | Idle under `peak` | |
|---|---|---|
| 2 x 4 cores: nightly 0.5, telemetry 1, telemetry 2 | 14, 18, 14% | Too little |
| 1 x 8: nightly 0.5, nightly 1, telemetry 1 | 27, 30, 27% | Too little |
| 2 hosts x 8 | 68% | `elastic` idles 50% too, presumably for the tunnelled network |
| 1 x 16, nightly 0.35 | 33 to 39% | Right, but an idle machine of that size was available for one comparison only |
| 1 x 8, nightly 0.35 with `user_visits_d01_14` twice | 39% | Chosen |

The idle fraction depends little on the memory, because tasks are sized to the pool. It depends on the share of the
work that is in skewed stages, and on the cores that each such task blocks. The copied job makes up for having 8
cores instead of 48. It is a calibration to the 40%, and it favors `elastic`, so the unchanged night is reported too.

## Attempts

| Change | Cluster | Without, s | With, s | Effect | Kept |
|---|---|---|---|---|---|
| 1. A task that spills in any case counts with two shares in admission | 1 x 8 x 384, nine large jobs | 16.0, 15.4, 14.3 | 15.1, 15.0, 12.9 | Short tasks in the hot stage fall from 56 of 90 to 21 | Yes |
| | 1 x 16 x 512, whole night, idle machine (41bd889, 511aa56) | 13.6, 14.7, 16.9 | 14.8, 14.5, 15.9 | No gain in time; 6% fewer spilled bytes | |
| 2. Also refuse it more than two shares | 1 x 8 x 384 | 15.1, 15.0, 12.9 | 16.7, 14.8, 13.6 | 8 short tasks | No |
| 3. Reducers at 60 to 66% | 1 x 8 x 512, nightly | 43.1, 43.3, 43.0 | 42.9, 43.9, 42.4 | 20% more active tasks | No |
| | 2 x 4 x 256, telemetry | 15.1, 15.2, 13.8 | 14.5, 16.2, 12.0 | Busy 92% instead of 89% | |
| 4. Reducer size and partition count from the last night's profile | 1 x 8 x 512, nightly | 43.1, 43.3, 43.0 | 42.7, 41.6, 41.3 | | No |
| | 1 x 8 x 512, telemetry | 21.6, 22.2 | 22.2, 21.4 | Busy 96% instead of 92% | |
| 5. With 4: fair shares for 1.25 tasks per core, and backfill light tasks | 1 x 8 x 256, nightly | 28.4 | 29.9 | | No |
| | 2 x 4 x 256, telemetry | 11.4, 9.8 | 10.7, 10.3 | | |
| 6. With 4: below one task per core, admit whatever is predicted to fit | 1 x 8 x 256, nightly | 30.9 | 31.4 | Busy 74% instead of 73% | No |
| 7. With 6: tasks of down to 2 MB, and backfill | | 30.9 | 30.7 | 75% | No |
| 8. With 6: a missing peak makes 4 tasks short instead of 12 | | 30.9 | 30.8 | 78%, and 7% more task time | No |

Attempt 1 corrects the model. Admission assumed that the largest task absorbs a shortage, but revocation leaves it
twice the requester's size, so its neighbors spilled. The first row limited every task to two shares; the committed
version limits only those that exceed the pool or have been short.

Attempt 4 gained 1 to 4% on one workload and nothing on the other. Its risk is a night whose filter is far less
selective than the last one's: the partition count cannot rise afterwards. It is the best candidate for more work.

## Tuning the baselines

Single runs on 1 x 8 cores, each after a learning run, as slots / partition size. Each row is one machine.

| Memory, scale | Policy | Makespan, s |
|---|---|---|
| 256 MB, 0.35 | `peak` | 16 / 100%: **69.1**; 8 / 60, 100, 160%: 82.8, 74.2, 78.5 |
| 256 MB, 0.5 | `peak` | 32 / 60, 100%: 105.2, 110.7 |
| 256 MB, 0.35 | `equal-share` | 5 / 140%: 51.6; 6 / 100%: **50.5**; 6 / 140%: 53.6; 7 / 100%: 70.1 |
| 512 MB, 0.5 | `peak` | 32 / 60, 100, 160%: 59.8, **56.9**, 63.4; 12 / 100%: 63.0 |
| | `equal-share` | 7, 8, 10 / 100%: 46.6, 47.6, **42.4**; 8, 10 / 60%: 45.4, 44.3; 12 / 50%: 44.7 |
| 512 MB, 0.35 | `peak` | 32 / 60, 100%: 42.7, **38.6**; 16 / 100%: 41.5 |
| | `equal-share` | 10 / 60, 100%: 31.4, **30.6** |
| 1 GB, 0.5 | `peak` | 32 / 35, 60, 100%: 53.4, **46.8**, 48.7; 12 / 100%: 54.4 |
| | `equal-share` | 8 / 100%: 40.2; 10 / 60%: 38.8; 12 / 35, 50%: 42.7, 39.7; 16 / 35%: **36.2**; 24 / 25%: 43.3 |

Both baselines can reserve the memory that a shared broadcast table needs, and that join then spills 3 GB.
`planner.size-factor=4` avoids the broadcast. At 512 MB it took `peak` from 69.5 to 65.5 s and `equal-share` from
50.4 to 49.3 s; at 256 MB, from 54.8 to 54.5 s and from 46.6 to 42.4 s. So the baselines get it at those sizes.

## Slots

At scale 0.5 on 1 x 8 x 512, `elastic` took 41.3, 39.9, 38.8, 39.5 and 39.9 s with 8, 12, 16, 32 and 64 slots (means
of three). After two of the three rounds I had begun to halve the default of 4 per core; the third reversed the
order. On 2 x 4 x 2 GB, 6, 8, 12 and 16 slots took 14.8, 14.8, 13.6 and 13.8 s. The default stays.

## What remains

- A core counts as busy while a task holds it. With 96% busy by that measure, the kernel saw 11% idle (1 x 8 x 512).
  Four points of the difference are the serial collector's pauses. The rest was not traced.
- `mean_active_tasks` counts the tasks that ran in a second, and tasks last about 0.1 s. With equal partitions, its
  ratio is about that of the throughput, so filling 40% idle cores gives at most 1.67x. Smaller tasks for `elastic`
  alone (attempt 3) would raise the figure and gain nothing.
- `equal-share` has no reservations to waste, so with 10 slots it keeps the cores almost as busy as `elastic`. It
  loses only its extra spilling, which is cheap on a disk that writes 2 GB/s for 8 cores. Most bytes that `elastic`
  spills are shuffle output, which exceeds the pool under any policy.
