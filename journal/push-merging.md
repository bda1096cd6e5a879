# Push-based merging

## Problem

A reader that pulls makes one request per source worker. With 1,000 of each that is a million transfers, and
nearly each needs a TLS handshake, because a worker keeps about a hundred connections. Per-worker merging
([shuffle](shuffle.md)) reduces page reads, not transfers.

## Design choices

| Question | Choice | Reason |
|---|---|---|
| Push as each map ends, or after the stage? | After the stage | The driver has then chosen one attempt per map, so mergers need no attempt tags. It also knows the readers' ranges, and a worker sends all its maps in one transfer. The cost is that pushing does not overlap the maps |
| What if one push fails? | That merger's readers pull everything | A partial merge would need a list of missing sources in every task |
| How many mergers? | One per 8 readers and 128 MB | One per reader would need as many transfers as pulling |
| Dictionaries? | Off for stages that may be pushed | Blocks would refer to the dictionaries of 1,000 workers |

The thresholds of 8 readers, 128 MB and 512 KB per fetch are estimates and were not varied.

## Measurements

`COUNT(*) OVER (PARTITION BY event_id)` over four columns of the nightly events, on 256 MB workers with TLS and
8-core VMs. Runs are listed in their order.

| Workers | Rows | Maps x readers | Push | Pull |
|---|---|---|---|---|
| 100 on 2 hosts, alternating while the JVMs warm up | 30 million | 112 x 100 | 17.8, 8.5, 7.6 s | 23.0, 10.0, 8.3 s |
| 1,005 on 15 hosts, first build | 120 million | 1,008 x 1,005 | 64, 91 s | No reader had finished after 150 s |
| 1,005 on 15 hosts, 4 cores each, with the fixes below | 120 million | 1,008 x 2,580 | 34, 30 s | Not repeated |
| 1,000 on 25 hosts, warm JVMs, results checked | 120 million | 1,008 x 863 | 13.3, 15.2 s | 79.8 s |

No attempt was repeated in the last row. Its coordinators were restarted before the pull run, to change the setting.
Pushing is a little faster at 100 workers and five times as fast at 1,000, so it is the default from 65
sources. Pulling remains for narrower shuffles, for large fetches and as the fallback.

## What the first build got wrong

- 14 of 144 merges failed without any fault. A merger with 867 sources closes idle connections all the time, and
  sometimes one that a source had just taken from its pool. The readers of those few merges then pulled. A source
  now pushes again on a new connection, and the merger ignores a duplicate.
- In the pull run six workers were wrongly suspected. Their maps ran again, the driver freed the old outputs,
  and 991 running readers that still named them failed. That made pulling look worse than it is, although the
  first readers had not finished either. A replaced output now stays while any reader runs.
- Readers of a merge were still sent the locations of all maps.

## A grid of workers

A join of a billion rows took 59 s on 25 hosts x 40 workers of 256 MB, and 5.1 s on 25 large workers. Each source pushed to
125 mergers on other hosts for each of three exchanges, and a worker keeps 128 idle connections, so most transfers
began with a handshake. A gather to one task was not pushed at all, and needed 1,000 handshakes in that task.

Now a source pushes only within its group, and a reader fetches from one merger of each group. With a host as the group, a worker has 39 + 24
peers that never change, and each byte crosses the network once. This replaces the rule of one merger per 8 readers and 128 MB. When a worker is lost
during the push, the exchange is pushed again after its maps, where all readers used to pull.

Virtual machines of 8 cores with 40 workers each, TLS, 40 million rows per host. Each row lists consecutive runs from cold JVMs.

| Build | Workers | Seconds | Shuffled, GB |
|---|---|---|---|
| Mergers anywhere | 1,000 | 103, 67, 59 | |
| The grid | 160 | 48, 20.0, 17.0, 15.2 | 2.2 |
| Also dictionary entries in the packets, one TLS key share instead of two, and cheaper spill statistics | 160 | 67, 17.5, 14.4, 13.2, 12.5 | 1.5 |
| Also one exchange less in the plan, and [phases](continuations.md) | 1,000 | Stopped after 220 s and 78,000 attempts | |
| The same, dividing tasks only once half of their stage has finished | 1,000 | 55, 17.6, 14.6, 13.4, 13.4 | 6.2 |
| Also scan tasks that end at the files' bounds, and three pushes at a time | 1,000 | 70, 18.3, 17.5, 14.7, 13.3, 13.2 | 6.1 |

The fourth row's stage had 775 readers for 1,000 nominal cores. The driver saw idle cores, which the 200 processors did not have, and
divided every reader into parts. The parts ran anywhere, and handshakes took half of the workers' CPU time.

| Share of a worker's CPU time in the fifth run, % | 160 workers, after 90 idle seconds | 1,000 workers |
|---|---|---|
| Handshakes | 24 | 3.6 |
| Remote reads of table files, including their handshakes | 7 | 9 |
| The ticker and the resident size monitor | 11 | 8 |
| JIT compilers | 13 | 18 |
| C1 code and the interpreter | 35 | 25 |

The first column is why idle connections now last 5 minutes. The first run is JIT warm-up: each JVM spends about 6 CPU seconds, and has
a fifth of a core. In a warm run the scan kept the hosts busy for 3.5 s, and its last tasks took another 3.5 s. About half of its bytes were
remote, because tasks straddled files of their own size. Fixing that did not show in the last row, which is from another cluster.

On that cluster 25 large workers took 6.1, 3.9, 3.7, 3.6, 3.8 and 3.5 s. Once warm, a host with small workers is busy for 93 CPU s
against 22, so the remaining gap is CPU time and not waiting.

**Not done: skipping TLS within a host.** It would spare 39 of the 63 peers, but `docs/operations.md` promises TLS on every address but loopback.
A broadcast still has every worker fetch from every source.
