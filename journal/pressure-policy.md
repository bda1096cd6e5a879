# Under shared pressure: pause a few, or shrink everyone

## Problem

When many tasks grow at once, equal shares make all of them spill. Pausing most of them lets the rest
finish in memory, but costs the paused tasks' state and risks a loop of pausing and resuming.

## Options

Both are built: `elastic` pauses and `shrink-all` does not. `bin/bench pressure simultaneous_growth`,
256 MB and 4 cores of an 8-core VM, three alternating runs:

| Workload | Pause a few: seconds | Spilled / input | Shrink everyone: seconds | Spilled / input |
|---|---|---|---|---|
| 96 sorts, 10x the pool | 1.56, 1.69, 1.44 | 0.04 to 0.15 | 2.22, 2.13, 1.85 | 0.52 to 0.65 |
| 48 aggregates, 10x | 3.35, 2.19, 2.52 | 0.22 to 0.56 | 3.90, 3.14, 2.91 | 0.74 to 0.78 |
| 24 x 3 stacked joins, 3x | 3.90, 4.59, 3.58 | 0.75 to 0.77 | 4.54, 4.72, 5.06 | 0.87 to 0.89 |
| 96 sorts at 100 MiB/s, one run | 3.3 | 0.09 | 11.2 | 0.54 |
| 48 sorts at 100 MiB/s, one run | 9.1 | 0.44 | 16.0 | 0.77 |
| Nightly, scale 0.5, 2 workers | 79.8, 69.7, 65.8 | 19 to 20 GB | 68.7, 85.6 | 19 to 21 GB |

Pausing is the default. On the nightly workload the two are indistinguishable: admission rarely lets
more than six tasks hold memory, so there is seldom anyone to pause.

## What went wrong first

- A paused task first resumed whenever a core was idle and a useful grant was free. On a slow disk both
  hold constantly, because the running tasks wait for writes and have just unpinned their state. The 48
  throttled sorts took 16.8 s with 108 pauses, no better than shrinking everyone, and an early join run
  lost outright (40 s against 27 s). Counting a task that waits for the disk as using its core gave 9.1 s
  and 42 pauses.
- Admission beyond the target concurrency needed free memory. With 45 tasks waiting for input and holding
  the pool, three more never started. After a second of that, admission now revokes.
- The first guard-removal test for thrashing passed without the guard. One setting both damped resumption
  and detected shared pressure, so zeroing it also switched pausing off. They are now separate.
- Any two short tasks counted as shared pressure, so a hot task's neighbor paused itself instead of shrinking
  the hot task. A shortage now counts only if no much larger task can cover it. The first F1 benchmark could
  not show this, because its tasks never asked for memory again.
- Cores kept rotating while tasks were paused, so each young task in turn grew into the freed memory and paused
  too. Runs of two seconds hid it. On a 30 GB worker, 96 sorts of twice the pool filled a 22 GB spill disk.
  With cores going by age while any task is paused, three times the pool finished on that disk. On 256 MB
  nothing changed: 13.9 to 14.9 s against 14.7 to 15.5 s.
- The first patch for F3 made refused tasks poll. The run hung without a watchdog report, because polling
  tasks run. No production code polls for memory, and the watchdog now also reports tasks that run without
  using scratch or pinning a page.

## Decided by reasoning, not measured

- A task that grows alone pauses nobody and can shrink only tasks twice its size, so a hot key spills its
  own data.
- A request may wait 50 ms for its victims, although the design says that it returns at once. Otherwise the
  oldest task would spill just before the memory it asked for arrives.
- Tasks are admitted only when a core is free for them. The minimums of 96 idle tasks, about 4 MB each on
  the nightly workload, would exceed a small pool several times over.
