# Packing: profiles, baselines, priorities and the simulator

## Problem

The first user reserves each task's worst case and has 40% idle cores. The targets were 2x the active tasks
and 1.5x the throughput of `peak`, 1.2x that of `equal-share`, and 10% from profiles alone. The first version, which
this entry describes, missed all four. [Admission](predicted-admission.md), [job order](job-order.md) and
[the simulator](simulator.md) continue from here.

## Method

`bench/memory/packing.py`: 2 workers x 4 cores on an 8-core virtual machine, nightly workload at scale 0.25. Each run
learns on seed 11 and is timed on seed 12 in the same processes, so the JIT is warm. Every output matched
DuckDB. One configuration varied by up to 2x over time on two of the three machines; only the first table comes
from the steady one.

## Policies (83e8623)

| Worker | Policy | Makespan, s | Busy cores | Active tasks | Spilled, GB |
|---|---|---|---|---|---|
| 256 MB | `peak` | 44.3, 40.4, 37.7 | 70-71% | 50-56 | 10.2 |
| 256 MB | `elastic` | 46.1, 40.4, 40.8 | 82-85% | 52-56 | 8.7-10.0 |
| 256 MB | `equal-share`, 4 slots | 39.0, 39.1, 35.7 | 76-77% | 54-58 | 11.4-11.9 |
| 512 MB | `peak` | 25.9 | 84% | 62 | 4.7 |
| 512 MB | `elastic` | 26.1 | 96% | 63 | 3.5 |
| 512 MB | `equal-share`, 4 slots | 29.3 | 81% | 50 | 4.2 |

Earlier single runs: at 384 MB `peak` 34.6 s and `elastic` 28.6 s; at 768 MB 25.1 and 23.6 s; the telemetry
workload at 384 MB 39.4 s (62% busy) and 39.3 s. `equal-share` at 256 MB spilled 12.8, 13.5, 18.1 and 28.1 GB with
4, 6, 8 and 16 slots, so it got 4. `elastic` spilled 10 GB with 8, 16 and 32 slots; its times were too noisy to
show a best count.

The wrong guess was that idle cores under `peak` would turn into throughput. `elastic` does fill them, but at
256 MB it spends 8 to 17% more CPU. Two properties of the engine probably explain the rest; neither was isolated:

- Tasks are sized from the pool per core, and hot join partitions are split. That evens out peaks under every
  policy, so `peak` wastes far less than it does in an engine with fixed partitions.
- Most spilled bytes are shuffle output, which no task memory policy changes.

`mean_active_tasks` counts tasks that ran in a second. Tasks last about 0.1 s, so it follows throughput.

## Prediction (83e8623, 256 MB, a noisy machine)

| `scheduler.prediction-percent` | Makespan, s | Pauses |
|---|---|---|
| 100 (profiles) | 43.3, 43.8, 46.0 | 0-1 |
| 0 (least loaded) | 42.8, 49.3, 49.4 | 26-42 |
| 10 | 36.9, 61.9, 48.2 | 16-30 |
| 1,000 | 69.5, 52.5 | 0 |

The medians favor profiles by 13%, but the ranges overlap, and earlier single pairs gave 38.7 against 31.3 s,
28.6 against 29.1 s and 23.6 against 23.4 s. So no gain in throughput is shown. What profiles clearly do is
remove pauses. Placement has little to choose from: in a saturated cluster one slot is free at a time.
Overestimates hold back admission, and appear to cost more than the 15% that the target allows.

The error in peak memory, summed over tasks, is 52 to 55% on the first night and 11 to 12% on the second at
256 MB, and 82% and 5% at 8 GB. On the first night most of a stage's tasks start before any has finished.

A profile is a rectangle, peak x CPU time. A curve was not built: a task is about as long as a heartbeat
interval. For the same reason placement uses the driver's own ledger, and workers' forecasts feed only the UI.

## Priority

A small job alone took 0.052 s. At priority 1 during a night it took 0.35 s at the median and 1.53 s at most
(8 cores): it waited for a slot and then for a core. With overflow slots and preemption, added together, it takes
0.094 s and at most 0.12 s against 0.058 s alone (16 cores).

## Hot join keys

With 30% of 100 million probe rows on one key, the join takes 1.32 s against 1.46 s on uniform keys. The split was
not measured against a run without it.

## Simulator

Its one constant, 4 ns of CPU per spilled byte, comes from the baseline runs: 278 extra CPU seconds for 69 GB.
From a report at 8 GB (17.4 s; simulated 16.8 s) it predicts, for `elastic`:

| Worker | Simulated, s | Measured, s | Error |
|---|---|---|---|
| 768 MB | 20.5 | 23.6 | -13% |
| 384 MB | 23.0 | 28.6 | -19% |
| 256 MB | 25.6 | 40.8 | -37% |

For `peak` the errors are -16%, -19% and -9%. It overestimates spilled bytes by up to 3x and still
underestimates time, since it has no cost for small pages, many small tasks or merge passes.

The first user's night (400 x 48 cores x 128 GB, 6,000 jobs with log-normal sizes that scan 180 TB, 21.8 million
tasks) simulates to 130 s under all three policies, and with no or perfect prediction. That result says little:
scaling adds tasks but keeps the largest one small, and the network and input disks are not modelled. Reading
180 TB at 2 GB/s per machine would alone take 225 s.
