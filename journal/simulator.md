# What the simulator has to model

## Problem

The first simulator was 9 to 37% too fast, and gave 130 s for the first user's night under every policy
([packing](packing.md)). It replayed the recorded tasks unchanged, without dependencies, network or input disks.

## Steps

Reports now carry each stage's input size, largest task, encoded output and memory curve, and the simulator cuts
tasks with the production `StageSizing`. From a run with 484 tasks it predicts 752 at 256 MB, where 756 were measured.

Fitted to 16 telemetry runs and tested on 6 nightly runs:

| Model | Error on the fitted runs | On the nightly runs |
|---|---|---|
| Bandwidths, a wait per disk transfer, a cost per shuffle segment | -28 to 14% | -15 to 13% |
| Also broadcast tables as shared accounts; a scan whose table does not fit spills all its input | -20 to 23% | -13 to 26% |

Without the wait per transfer, `equal-share` kept 98% of the cores busy instead of 79%. Without broadcast tables it
was still too fast, because its reservations leave no room for them. The second row overcorrects, so the spilled
part of the input became a fitted cost (0.6). The final fit was within 16% of its own 14 runs, and 13 of 18
new nightly runs were within 15%.

## Systematic error against drift

That simulator was 4 to 28% too fast at 512 MB, and identical runs differed by 20% within minutes. To tell the two
apart, `bench/memory/record_simulator_runs.py` puts a source run directly before and after each target run. Those two differ
by up to 15%, and the prediction is the mean of both. All runs are on 8-core virtual machines.

The first guess for 512 MB, contention inside the JVM, was mostly wrong. The extra time on a core followed the spilled
bytes (12 s for 0.9 GB at 1 GB, 20 s for 1.9 GB at 512 MB), and it exceeded the CPU time of the processes, so part of
it is the machine serving I/O. Costs are now per task, per segment and per byte, instead of fractions of a task's time.

Series A has 20 runs of both workloads after one warm-up run. Series B has up to 21 after three, on a later build whose
small workers have the ahead-of-time cache. Each row is fitted to its own series unless it says otherwise.

| Series | Model | Within 15% | Mean absolute error |
|---|---|---|---|
| A | Costs per byte, production slicing, scans limited to a fair share; guessed costs | 16 of 20 | 11.5% |
| A | A refused broadcast table spills in proportion to what the task cannot hold | 19 of 20 | 7.5% |
| A | Instead all probe rows or none, as the operator does | 20 of 20 | 7.9% |
| B | The same, with the costs of A | 7 of 17 | 21.6% |
| B | Fitted again | 11 of 17 | 11.7% |
| B | A disk of 2.5 GB/s instead of the default 1 GB/s (`dd` then gave 1.6 to 3.0) | 14 of 17 | 8.7% |
| B | The JVM takes back 12 MB of the pool (24 MB: 13 of 17) | 15 of 17 | 8.5% |
| B | Text is compressed under pressure; `peak` learns from a simulated night (measured together) | 16 of 20 | 7.6% |
| B | Tasks do not wait for write-back; 2.2 GB/s | 17 of 21 | 7.5% |
| B | **A small worker's slowdown follows its pool per core, not its page size** | 18 of 21 | 6.3% |
| A | That model, with the costs of B | 12 of 20 | 14.4% |

The perfect count on A was misleading: the costs had absorbed a slower target, and were 20% too slow on B. The costs of
B are 14% too fast on A. A cold JIT is the likely cause, but warm-up, build and machine changed together. So the
costs hold for warm workers, and should be fitted on the hardware in question.

The largest remaining errors are baselines at 256 MB. There a lost broadcast table spills up to five times the scan's
input, where the model has one fitted fraction: 9.3 GB measured against 4.3 GB.

Giving the policy the fitted slowdown as part of "perfect" knowledge made it 10% slower than profiles, since the
admission rule is tuned with learned slowdowns. Perfect knowledge now covers time, memory and output only.

## Speed

With 48 cores per worker, a run of about a million tasks did not end in 150 s. Most samples were in the production
admission check, which an idle core repeats on every scheduler call. Its prediction is now kept until a task
starts or ends, or for 20 ms. The simulator then ran 670,000 tasks in 46 s.

The full night still took over 18 minutes. The overlay of memory curves was over a quarter of the samples, and tree
sets of tasks were another quarter. A real worker pays both under its scheduler lock. Three alternating runs of a
tenth of the night, and single runs of the whole, on an idle 8-core virtual machine:

| Change | A tenth, s | Whole, s |
|---|---|---|
| None | 23.2, 24.5, 31.4 | Not repeated |
| No overlay if all peaks fit, sorted arrays, running sums, a larger young generation (measured together) | 10.1, 9.4, 14.6 | Stopped at 180 |
| Also one event queue per worker, in parallel steps | 14.5, 10.9, 22.2 | 51 |

With one queue, consecutive events belong to different workers, which probably costs cache misses. With 40 workers the
parallel steps lose, so they now need 64 workers with events. A step lasts 2 to 20 ms up to 400 workers, and stands
for the latency of dispatch.

## The first user's night

Cores were under 7% busy over the makespan, against the user's 60%. That mixed two phases. While tasks were queued,
for 148 s, the cores were 96% busy. The other 2,624 s were mainly one task: the bot user keeps 15% of the rows at any
scale, which gave the largest copy a window partition of 158 GB. The result now has `backlog` and `last_jobs` to show this.

The model was right about the engine of that time. The split of hot window partitions removes the tail, but its first
trigger used the job's share of the cores, 18 of 19,200 in this night, and would not have fired. It now uses all cores
for a partition above 1 GB. The simulator calls that trigger, and approximates the plan by a second scan and an even
stage with 1.6x the CPU time. That factor is an estimate.

## Following packing

The simulator now calls the production admission and pass planning, and models compression, the eviction order and a limit on spills. Its costs
were fitted on 9 runs, and then tested on the [final runs](slow-disks.md#results), each predicted from the two nearest ample runs. Those two differ by about 10%.

| Policy | Disk | Runs within 15% | Error |
|---|---|---|---|
| `elastic` | Fast | 6 of 6 | -9 to +9% |
| | Slow | 6 of 9 | -12 to +18% |
| `peak` | Fast | 8 of 9 | -17 to +3% |
| | Slow | 3 of 9 | -7 to +30% |
| `equal-share` | Slow | 0 of 9 | +60 to +226% |

The model spills up to three times too much under `equal-share`. Limiting scans to their share changed nothing, and broadcast tables explain
between none and 70% of the excess. The rest is probably reducers, whose state is measured on ample workers and all counts as required.

The first user's night at ten times the CPU per byte ([the command](../docs/scheduling.md#sizing-a-cluster)) is bound by cores: 1,247 s under `elastic`,
1,246 s under `peak` and 1,250 s under `equal-share`. With 2.7 GB per core the simulated tasks fit under any policy, so this does not reproduce the user's idle cores.
