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
part of the input became a fitted cost (0.6). The final fit is within 16% of its own 14 runs, and
[performance](../docs/performance.md#simulator) has the error on new nightly data.

## What remains

The simulator is 4 to 28% too fast at 512 MB. There, real tasks use about 1.5x the CPU time that they use with 8 GB,
although they spill little. One small worker with 8 cores also used more CPU than two with 4 (96 s against 68 s),
which suggests contention inside the JVM. That was not profiled, and one fitted constant stands for it.

The machines limit the validation: identical runs differ by 20% and more within minutes. The costs are also poorly
determined. Fits with similar errors gave a slowdown of 0.75 to 3.0 for a reducer that spills.

Giving the policy the fitted slowdown as part of "perfect" knowledge made it 10% slower than profiles, since the
admission rule is tuned with learned slowdowns. Perfect knowledge now covers time, memory and output only.

## Speed

With 48 cores per worker, a run of about a million tasks did not end in 150 s. Most samples were in the production
admission check, which an idle core repeats on every scheduler call. Its prediction is now kept until a task
starts or ends, or for 20 ms. The simulator then ran 670,000 tasks in 46 s.
