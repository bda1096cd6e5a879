# Admission by marginal benefit

## Problem

`elastic` ran at 1.0x `peak` and 0.96x `equal-share`, and profiles gained nothing ([packing](packing.md)).

With 4 cores per worker, `peak` idles only 25 to 30% of them even at 256 MB. With 8 cores it idles about 40%,
and there `elastic` was far worse than both baselines: 137 s, against 78 s for `peak` and 56 s for `equal-share`.

Comparing the policies stage by stage (2 x 4 cores x 256 MB) showed why:

| CPU seconds | Ample memory | `peak` | `elastic` |
|---|---|---|---|
| Largest sort | 13.1 | 15.2 | 26.9 |
| Window with a hot key | 6.7 | 6.5 | 16.5 |
| All scans | 77 | 143 | 197 |
| All reducers | 61 | 84 | 120 |

The worker always admitted 1.5 tasks per core, on the belief that spilling is cheaper than an idle core. That was
wrong. Tasks are sized to fit at one per core, so the extra ones made nearly all of them spill, which doubles their
time. `peak` was a crude but effective admission control.

## Method

`bench/memory/packing.py` on 8-core virtual machines, nightly at scale 0.25 or telemetry at 0.5, all outputs checked.
One machine's speed drifts by up to 2x within minutes, so only adjacent runs compare, and differences under 10%
mean little. Spilled bytes and busy cores repeat well. The script was changed to keep every variant's cluster
running and alternate between them, which cut the distance between compared runs from 80 s to 35 s.
The engine got faster between the rows below, so compare within a row only.

## Attempts

| Change | Cluster | Without, s | With, s | Kept |
|---|---|---|---|---|
| 1. Admit only if the core is worth the predicted spilling; a missing peak makes 4 tasks short | 2 x 4 x 256 | 31.0 (4.7 GB) | 26.5 (3.8 GB) | Yes |
| | Telemetry | 17.8 (7.0 GB) | 17.6 (6.3 GB) | |
| | 1 x 8 x 256, together with 4 | 70.6 (27.5 GB) | 36.2 (11.5 GB) | |
| 2. ...12 tasks | 1 x 8 x 256 | 36.2 (11.5 GB) | 28.5 (5.9 GB) | Yes |
| 3. ...40 tasks, and a margin of 1/8 of the pool | 1 x 8 x 256 | 32.6 (74% busy) | 36.3 (68% busy) | No |
| | Telemetry | 21.1, 20.9 | 20.4, 18.8 | |
| 4. Drivers mix light stages into a memory- or disk-bound queue, and workers backfill them | 1 x 8 x 256 | 36.1 | 37.4, 37.8 | No (6ef91ba) |
| | Telemetry, 2 x 4 x 256, mixing only | 16.4, 13.9, 14.1 | 16.6, 14.7, 13.9 | |
| 5. Weigh grants by the learned slowdown | 1 x 8 x 256 | 37.8 | 37.4, 37.8 | Yes |
| | Telemetry, 2 x 4 x 256 | 17.8 | 18.0 | |
| 6. Size reducers from the profile's memory per input byte | 1 x 8 x 256 | 37.4 | 36.1 | No |
| | Telemetry | 20.4, 18.8 | 20.6, 21.1 | |
| 7. Cap a scan's grant at 0.8 of the pool per core | 1 x 8 x 256 | 32.6, 31.9 | 31.3, 27.4 | No |
| | Telemetry | 21.1, 20.9 | 22.8, 19.6 | |
| 8. Record 1.3x the peak of a reducer that was short | 1 x 8 x 256 | 36.3 | 41.4 | No |
| 9. A request waits for tasks that are about to finish | 1 x 8 x 288 | 34.2, 32.1, 30.9 | 36.5, 31.9, 28.7 | Yes |
| | Telemetry, 2 x 4 x 256 | 14.5, 13.4, 11.2 | 12.8, 12.5, 10.3 | |
| 10. ...for up to 200 ms instead of 50 | Telemetry, 2 x 4 x 256 | 12.8, 12.5, 10.3 | 12.8, 12.4, 10.2 | No |

Attempts 1 and 2 are the whole proven gain. Part of attempt 9's is drift of the machine.

Mixing was expected to gain most, and single runs first suggested 7 to 13%. Repeats showed that this was noise.
Small jobs run first, so the light work is gone when the heavy stages start, and nearly every remaining stage needs
10 to 13 MB per task. Attempt 5 shows no gain for a similar reason: the tasks that compete mostly belong to one stage.
It stays because it is a single weight, and the design asks for it.

Memory curves are flatter than expected. A scan's mean is 94% of its peak and a reducer's 85%, so perfect
interleaving of peaks could add only about 10% to the tasks that fit.

## Wrong profiles

Admission now depends on predictions, so a 10x error would idle or overfill a worker. Each worker keeps a geometric
moving average of observed over predicted demand, and scales predictions by it. A task that was short of memory
can only raise that average. The benchmark multiplies every prediction, including those from finished siblings.

Without history a scan had a prediction of 0, and all its tasks started before one had finished. A prior of 16 MB
for scans and of the input size for reducers cut the first night's error from 53% to about 22%.

## Tuning the baselines (1 x 8 x 288, single runs)

| Policy | Setting | Makespan, s |
|---|---|---|
| `peak` | Partitions at 60, 100 and 160% | 38.6, 33.9, 34.2 |
| `equal-share` | 6 slots, 8 slots, 8 slots at 60%, 10 slots at 60% | 39.8, 40.8, 43.5, 55.2 |
| `elastic` | Partitions at 100 and 60% | 24.9, 25.8 |

Smaller partitions raise `mean_active_tasks` from 91 to 116 at the same throughput, since the metric counts every
task that ran in a second. That would approach the target of 2x and gain nothing, so the default stays.

The baselines' reservations can leave no room for a shared broadcast table. One join then spills about 2 GB under
`peak`, a quarter of its total.

## Result

The final runs, at 256 MB, gave 1.14 to 1.57x `peak` and 1.15 to 1.33x `equal-share`;
[packing limits](packing-limits.md) continues from there. In tuning, `equal-share` took 15.7, 15.6
and 16.6 s with 5, 6 and 7 slots, and 15.2 s with 6 slots and partitions at 140%. `peak` took 44.1 s, and 42.0 s at
160%. That difference is within the noise, so both settings of `peak` are reported.

By then the gain from predictions had shrunk to about 4%. [Fair shares and a minimum useful share](small-pools.md)
had arrived meanwhile, and they prevent most of the same overcommitment without any profile.

No slot count is measurably best for `elastic`, since admission decides the concurrency: 30.1, 28.2 and 30.3 s
with the default of 32, and 27.2, 31.1 and 21.4 s with 12. The machine sped up by a third just before that last run.
