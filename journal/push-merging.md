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
