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

## What is left

- The jobs are bound by CPU time. Beside the tunnel, the largest costs are Zstandard for the outputs, the sort and hash
  operators, and symbol encoding. Even at its floor this build would not be three times as fast as the released one on these hosts.
- On 1,000 workers of 256 MB the join takes 59 s once warm, as it did before (58 s), and 5 s on 25 large workers. Their shuffles are
  pushed, and so have none of the new encodings.
- 10% to 15% of the reducers run away from their forwarded input, on the faster hosts, and fetch it again.
- A query for 200,000 rows from 2,900 scan tasks took 55 s, and 4 s with an `ORDER BY`. The cost is probably in reading each task's result.
- In one run, a destroyed host added 70% to the sort. Three seconds after it was declared silent, readers found the map outputs
  of healthy workers freed, which fits `ShuffleRetention`: it had freed consumed partitions, so the lost table output needed every map again.
  A forwarded output is now kept unless it exceeds 40% of the pools. That change has not been measured, and the figures in `docs/` precede it.
- A lost host's table output is computed again, even where the other replica survives.
- With stub workers, a job with shuffles of 114,688 x 114,519 tasks commits in 86 s, with under 1 GB of live heap. But a stage is
  laid out on the event loop, which takes 0.3 to 0.8 s at that size, and collections of the default heap pause it for up to 0.1 s.
