# An experiment for twice the work on a machine

## Problem

The goal is twice the tasks per machine. `elastic` had 1.7 to 2.0 times the throughput of `peak` only at [about 110 MB per core](slow-disks.md#results),
and the first user has 2.7 GB. There `peak` also ran without packing, which needs no elasticity. The disks had no seeks, and no baseline killed
anything. This entry fixes the experiment. It changes nothing in `elastic`.

**All figures are from a virtual machine of 32 cores that others were using, at a load average of 45 to 150.** Times and the kernel's count
of busy cores show that load more than the policy. The fraction of the cores that tasks hold does not depend on it, so the calibration uses that.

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

No tuning moves `peak` by more than 3 points, so it keeps its defaults. **The skew is 15**, which the new seeds below confirm. My wrong guess was that the
quarter size would give the same value: a small worker has a smaller part of its memory as pool.

`kill` with 100, 125 and 160% of the previous peak (`scheduler.prediction-percent`) had 15, 3 and 3 kills, held 55, 53 and 44% of the cores, and took 13.3, 15.4 and
15.4 s, at a quarter of the size and a rising load. It gets 125%, which avoids the kills that are due to noise alone.

**The skew is not confirmed on 32 cores, and probably must rise to about 20 there.** On 4 cores a pool holds 2 reservations of 4 GB and wastes the rest. On 32 it holds 20, or 2.5 for
every 4 cores. To confirm it, run this with skews of 15, 18 and 21, take the one whose `backlog_held_core_fraction` is nearest to 0.6, and store it in `CALIBRATED_SKEW`:

```sh
PYTHONPATH=bench python -m memory.density --seed 101 --nights 1 --skew 18 peak
```

