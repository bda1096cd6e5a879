# Large jobs on overloaded hosts

## Problem

Two jobs over a billion rows took 309 and 316 s on 800 workers of 256 MB with 80 processors, and 17.5 and 15.5 s on 25 large workers with 100.
The guess was that tasks which only wait for a processor count as long, and that their division adds more load.

## Measurements

`scaling.large_jobs` with 20 million rows, on four loopback hosts with TLS, whose workers were pinned to three processors of a busy machine. The small workers are 20 of 256 MB with 4 cores each,
and push their shuffles (`coordinator.push-merge-min-sources=8`). A patched build fixed the partition count at the 4,096 of the large run. Each cell is one run, in cold and then in warm JVMs.

| Workers | `user_totals`, worker CPU s | Its shuffle, GB | Its `cpu_seconds` | `sessions`, worker CPU s | Attempts discarded in all four |
|---|---|---|---|---|---|
| 4 of 3 GB | 20, 13 | 0.3 | 22, 15 | 8, 5 | Not counted |
| Small | 133, 50 | 0.7 | 1,349, 498 | 67, 20 | Not counted |
| Small, 4,096 partitions | 164, 103 | 1.0 | 1,627, 667 | 76, 28 | 53 |
| The same, with real CPU time | 142, 75 | 1.0 | 96, 45 | 110, 21 | 1 |

Only attempts that discard a second or more are logged, and the last row counts that second in real time. The machine's load was 280 during its cold `sessions`.

Those workers keep a connection to every peer, which 800 cannot. So a second patched build kept 16 idle connections instead of 128, on 24 workers. Cold and then warm, one run each:

| CPU time is | `user_totals`, worker CPU s | Connections opened | `sessions`, worker CPU s | Connections opened | Attempts discarded |
|---|---|---|---|---|---|
| Time on a core | 186, 79 | 2,351, 1,510 | 142, 28 | 4,630, 778 | 72 |
| Real | 133, 71 | 1,046, 790 | 52, 26 | 659, 412 | 3 |

**The guess was right, but explains only a part here.** The parts of a divided task pull from every source instead of from the mergers, so division opened half of the connections or more, and that share
should grow with the workers. The discarded attempts now have 2.6% of the four jobs' CPU time, and none in the warm ones.

## Options

| Option | Verdict |
|---|---|
| The carrier thread's CPU clock | A virtual thread can move to another carrier at any lock |
| **The process's CPU time over its tasks' time on a core** | Chosen. It is 1 on a host that is not overloaded, so nothing changes there |
| The coordinator ignores idle cores on overloaded hosts | Not built. That flag lasts 30 s, through the tail in which division pays |
| A low ratio also reports the host as overloaded | Not kept. A paused worker has a low ratio too, and would get the longest timeout. Without it, no attempt was duplicated above |

## A billion rows on 1,000 workers

25 hosts of 4 processors, with 40 workers of 256 MB and one core each. Both builds had the [compiler directive](bugs/compiler-directive.md), which was found to be harmful later. One run each, from cold JVMs, and both were cancelled.
With one worker of 10 GB on each host, `user_totals` took 34.6 and 21.9 s.

| Build | The scan stage of `user_totals` | Workers that replaced their JVM |
|---|---|---|
| Real CPU time | Unfinished after 353 s, as 38,094 tasks and parts. Its last minute added 0.03% of the output | About 50, nearly all on two hosts; one more was killed |
| Also, only a host's processors count as idle cores, and at most that many parts run | 211 s, as 5,670 | None |

Once 90% of the stage had finished, 900 workers were "idle" on 100 processors, and each round of division made three parts for each. They all read from the few workers with the last files.
A worker now reports its host's processors (`HostProcessors`, level 9). `WorkerRegistryTest` covers the count.

**The next stage still collapsed.** 1,310 of its 1,706 tasks were discarded as `LONG_TASK`, with 38 CPU seconds counted for the stage after 118 s. We guessed that tasks which wait for their fetches were predicted long, which was wrong.
Their parts then waited for the network on hosts that were 30 to 65% idle, so the limit on running parts was undone.

## The rule that discarded the reducers

The question for 25 hosts was which rule discards them, and how long the jobs take once it is corrected. One machine cannot show it: 24 workers keep all their connections, and compile the code 24 times instead of 1,000.

A patched build logged each decision. The predictions already used CPU time. But `MeteredInput` believed a rate above 50 µs per row after only 200 ms, because "no cold start explains it".
A cold worker spent 245 ms of CPU time on its third step, which had nine rows, and so predicted four hours for a task of three CPU seconds.

| Option | Result |
|---|---|
| Confirm the rate in a later window of 100 ms of CPU time | 750 tasks of `user_totals` were still discarded, and it was cancelled after 292 s. The next slow step filled the window |
| The fastest of eight steps | Not built. A task with rare, expensive rows would never get a checkpoint |
| **Delete the shortcut.** A task is measured for 2 s unless the driver has idle cores for it | 17 tasks in six jobs, with 27 of their 19,400 CPU seconds. A task with very slow rows on a busy cluster now loses 2 s instead of 0.2 s |

The same hosts, with TLS. The runs are consecutive, from cold JVMs; they did not alternate. The small workers had no ahead-of-time cache, because a jar was replaced. Their last run's outputs were checked on a sample of users, and match.

| Workers | `user_totals`, s | Its tasks' CPU s | `sessions`, s | Its tasks' CPU s |
|---|---|---|---|---|
| 25 of 10 GB | 22.9, 14.7 | 1,428, 863 | 9.8, 8.8 | 495, 458 |
| 1,000 of 256 MB | 211, 106, 82 | 6,940, 3,803, 3,326 | 99, 50, 41 | 2,686, 1,369, 1,231 |

## What stands in the way

The target is four times the time of large workers, and **is missed**: 9 and 10 times when cold, and 5.6 and 4.7 times in the third run.

1. **Each JVM compiles the same code:** 30% of the samples in the cold reducer stage, and 3 to 4 CPU seconds per worker and job.
2. **A pushed shuffle has two to three times the bytes,** because its chunks carry their dictionary entries and have no symbol tables, and it is stored twice. `user_totals` shuffles 49 GB instead of 23, and spills 100 GB.
3. **TLS handshakes** take 12% of the samples. And one worker serves a broadcast to all others: 900 tasks of `sessions` waited for I/O for about 12 s in such a stage.
