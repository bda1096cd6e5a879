# Jobs that span many hosts

The workload is `bench/scaling/large_jobs.py` with 125 million rows per host, on virtual machines of 8 cores.
[Sending fewer bytes](shuffle-compression.md) has the first profile and the codecs. Figures on this page are single runs, and
hosts of one cluster differ in speed by up to 2x, so differences below 10% mean little.

## Pull, push or forward

A pull shuffle leaves the network idle during the map stage, and then has every reducer wait for it.

| Option | Crosses the network | Overlaps the maps | Recovery |
|---|---|---|---|
| Pull | Once | No | Rerun the lost maps |
| Push to mergers, as for many small workers | Twice, unless a reducer runs on its merger | No | Pull from the sources |
| Run reducers along with the maps | Once | Yes | A lost map restarts its reducers; they hold memory all the while |
| **Forward each map's output to the likely readers** | Once, or twice for a reducer that runs elsewhere | Yes | As for pull: the copy is only a cache |

Forwarding leaves the driver's model of outputs unchanged. It costs a second copy in the pool, so it stops when that
fills. Pushing was not measured on these clusters: with 25 sources a pull is already a few megabytes, and it would double the bytes.

The five jobs on 4 hosts, in one build: forwarding took 85, 78 and 76 s, and then pulling alone 90 and 106 s. The runs did not alternate.

## What 25 hosts showed that 4 did not

| Build | `user_totals` | `user_join` | `sessions` | `latest_rows` | `sorted_events` | What was wrong with it |
|---|---|---|---|---|---|---|
| Released | 38.0 | 15.6 | 24.2 | 39.6 | 44.1 | |
| As tuned on 4 hosts | 26.2 | 12.1 | 27.6 | 34.9 | 40.6 | Task division turned 2,000 local scans into 4,700 remote parts |
| Less division in wide stages; a worker's last tasks wait briefly for it | 23.0 | 11.4 | 21.7 | 25.7 | 31.9 | Splits were whole files, with a long tail. One sort partition had 1.2 GB |
| Splits by byte range; sort ranges spread over all partitions | 23.1 | 11.4 | 17.7 | 28.0 | 29.9 | Tasks straddled files on different hosts |
| Cuts at the bounds of large files | 20.0 | 9.8 | 16.1 | 25.9 | 29.5 | |

A job whose first finished maps show a hot key now changes to its plan for skew at once, instead of after the stage.

The first sort of a terabyte filled the disks, because a sort over a union materialized its input in order to sample it. It now samples
the scans. Over other inputs it still materializes, and one task gathers the sample, which took 15 s at that size.

## The writer

With thousands of partitions, a row buffer per partition misses the cache on every append, and the smallest useful buffers
exceed a task's share. The writer now appends to groups of adjacent partitions, and orders one group at a time when it flushes.

The first form chained a partition's rows in a linked list. Following it cost 26 ns per row in dependent misses, which
cancelled the gain. A counting sort into an array of positions fixed that. Prefetching the rows' slots did not help
(JMH on a busy machine, ns per row without strings):

| Prefetch | 1,024 partitions | 4,096 partitions |
|---|---|---|
| In the append loop | 84 | 70 |
| In a loop of its own | 62 | 57 |
| The whole chunk | 59 | 66 |
| **None** | 53 | 62 |

On the one-host night the shuffle's share of the CPU time went from 17% to 15%, which is within the noise of that machine.

## Against 35ed558

Three alternating runs on 25 hosts took 168, 161 and 151 s at 35ed558, and 96, 91 and 91 s now. The shuffles have 235 GB instead of 628.
The tasks' CPU time barely fell, from 15,900 to 15,200 s; the gain is in transport and the tunnel, and a host's busy time fell from 880 to 600 s.
Three times the speed would be 53 s, and the tasks' CPU time alone is 76 s on 200 cores.

| Share of a worker's CPU time on 25 hosts, % | `user_totals` | `sorted_events` |
|---|---|---|
| Shuffle, without transport | 33 | 19 |
| Transport | 8 | 9 |
| Zstandard | 6.5 | 16.5 |
| Hashing; rows | 14 | 16 |

That profile is from a trial run, which also showed two defects:

| Build | `user_totals` | `user_join` | `sessions` | `latest_rows` | `sorted_events` |
|---|---|---|---|---|---|
| A faster symbol encoder and one exchange less in the join, with a profiler | 19.4 | 7.5 | 16.4 | 27.5 | 38.0 |
| Also forwarding hot ranges, and no [phases](continuations.md) for ordinary reducers; another cluster | 18.6 | 7.3 | 15.0 | 23.8 | 26.7 |

## A destroyed host

The sort on 25 hosts, with a host destroyed after 80% of the undisturbed time.

| Build | Added time | Repeated attempts |
|---|---|---|
| Consumed partitions are always freed | 70% | 3,764 |
| A forwarded output is kept unless it exceeds 40% of the pools | 19 to 20% | 519 to 590 |
| An uncommitted table block is copied from its other replica, instead of computed again | 25%, 15%, 10% | 252 to 481 |

The last row's runs had 25, 24 and 23 hosts, and the undisturbed 26.7 s are scaled to that. The third output was checked. **Wrong guess: recomputing the table output was the
cost.** In the first of these runs, 343 of the repeated attempts were readers whose transfers from the lost host failed. They held their task slots for
the 2.7 s of detection, which alone is 10% of this job, and then waited for the lost maps. Not tried: letting a reader go on with its other
sources and give up its slot, or a shorter detection, which would suspect busy hosts.

## What is left

- The jobs are bound by CPU time. Beside the tunnel, the largest costs are Zstandard for the outputs, the sort and hash
  operators, and symbol encoding.
- [Pushed shuffles](push-merging.md#a-grid-of-workers) have no symbol tables.
- 10% to 15% of the reducers run away from their forwarded input, on the faster hosts, and fetch it again.
- On 32 cores a key with 10% of the rows is below the threshold of the plan for skew. Its one task then takes 16 of the 18 s of `sessions`.
- A query for 200,000 rows from 2,900 scan tasks took 55 s, and 4 s with an `ORDER BY`. The cost is probably in reading each task's result.
