# Splitting window partitions, and fallback plans

One task sorted each window partition. On an 8-core virtual machine with 16 M rows, a global `row_number` took
3.6 s against DuckDB's 1.1, a global median 2.9 against 0.8, and a moving average 7.3 against 1.4. In the simulated
night one hot user's partition was the whole tail.

## Options

| Option | Decision |
|---|---|
| Sort in parallel, evaluate in one task | Not built: that task still reads every row |
| Sample before every window | Not built: footers do not show hot keys, so every window would pay for the stages |
| Correct segments by a hash join | Not built: revocation reorders its rows, so a stacked window would sort again and order ties differently |
| Segments, and a lookup that keeps order | Chosen |
| Store a replanning decision in the log | Not needed: a layout of a fallback's stage tells the next driver |

## Measurements

Seconds for 16 M rows and a new seed, including the client's start. Two workers with 8 cores and 8 GB each on an
idle AMD EPYC machine, without the ahead-of-time cache; the second run of each query in a fresh cluster. Commits
407dbe9 and c168464 alternate, and their results are equal.

| Query | Before | After |
|---|---|---|
| `row_number`, no PARTITION BY | 2.67, 2.97, 2.77 | 2.32, 1.63, 1.89 |
| Running sum, no PARTITION BY | 3.81, 4.17, 5.75 | 1.95, 1.60, 1.58 |
| `lag`, no PARTITION BY | 2.57, 2.58, 2.56 | 1.36, 1.28, 1.41 |
| Global median | 2.33, 2.15, 2.22 | 0.92, 0.87, 1.35 |
| `row_number`, one key has 80% | 2.59, 2.89, 2.68 | 2.26, 1.56, 1.49 |
| `row_number`, one key has 30% | 1.55, 2.53, 1.43 | 2.07, 1.63, 1.82 |
| CPU seconds of the whole run | 110, 121, 111 | 279, 256, 274 |

The split spends 2.5 times the CPU, so it pays only on idle cores. A threshold of 4 times the input per core was a
wrong guess: a 30% key on 16 cores gains nothing. In the telemetry workload on 16 busy cores, `latency_spikes` switched
and took 50 of the run's 355 CPU seconds. The threshold is now 8.
Large clusters, where the gain should be greatest, were not measured.

Replanning a broadcast of 16 M rows gained nothing on 4 GB workers, which can share its table: 1.16 and 1.25 s before,
1.29 and 1.30 after, on a shared machine. It stays for broadcasts that no worker can share, a case that was not timed.

## A bug in the order of ties

3,000 random queries with every eligible window split matched DuckDB, which cannot check the order of ties.
A window that nothing reads, between two that share a sort, was split too. The upper one then sorted again, and its
ties depended on a run-time decision. `FallbackPlanTest` compares such queries with the unsplit plan.

## `string_agg` over a moving frame

It sorted each frame by row index, and rereading a frame traversed its page from the start. With both removed, 21-row
frames took 0.85 s instead of 2.83 for 0.5 M rows, and 2.2 s instead of over 12 for 4 M. These are single runs on
different machines, and the two changes were not timed separately.

## Cliffs that remain

Seconds on the 8-core machine, for tables of 2 M and 16 M rows. Willow's include the client's start.

| Shape | Willow | DuckDB | Possible remedy |
|---|---|---|---|
| Running median of an eighth of the rows, ascending | 0.6, over 12 | 0.1, 0.9 | An order-statistics tree in revocable memory |
| Join on 1,000 keys and a 10-second range | 1.7, over 12 | 0.5, over 8 | Bins as further hash keys |
| `EXISTS` on 1,000 keys and an inequality | 6.8, over 12 | 5.5, over 8 | Compare with each key's extremes |
| Join on `abs(a - b) < 1` | over 12 | 0.5 | Derive two bounds |

Later probes, including the last line, may have shared the cores with queries that had timed out. Among them,
`INTERSECT` took 5.2 s against 0.9, and a union of 40 scans 4.8 against 3.0. Six distinct counts, long string keys and
join keys with 80% NULLs took 0.6 to 1.6 times as long as in DuckDB at 16 M rows.
