# Join order, and reducing join inputs before the shuffle

## Problem

The first planner knew row counts and guessed all selectivities. Its plans shuffled rows that the
join then discarded, and strings of which only the length was read.

Figures are the workers' CPU seconds for one job alone, on 4 workers x 4 cores x 4 GB. Variants
alternate on one cluster, with one rule switched off at a time. The machine had a load of 25 to 55
on 32 cores, so differences below 10% are noise. First runs include JIT compilation.

## Statistics and search

Column profiles come from Parquet footers, so attached files need no ANALYZE step. Sums of medians
of three runs over TPC-DS queries 1 to 20 without 14, at scale factor 1:

| Variant | Seconds | CPU seconds |
|---|---|---|
| Profiles and dynamic programming | 5.4 | 14.2 |
| Greedy order only | 6.1 | 16.1 |
| Every column taken as unique | 7.8 | 16.9 |

The full variant ran last in each round, which favours it slightly.

## Rewrites

| Rewrite | Job | Without | With |
|---|---|---|---|
| `length(url)` below the join | `campaign_engagement`, 14 days | 52.5, 44.2, 41.3 | 32.2, 29.5, 30.0 |
| Aggregation below the join | the same | the same | 27.6, 27.2, 24.0 |
| | `sum(bytes_sent)` by user tier | 15.5, 14.8, 14.0 | 12.2, 12.3, 11.7 |
| | `sum(bytes_sent)` by session channel | 20.0, 18.0 | 18.8, 17.2 |
| | TPC-DS 11 | 2.1, 2.0, 1.8 | 1.2, 1.2, 1.2 |
| Aggregation below grouping sets | ROLLUP of 100 M events to 2,000 groups | 32.4, 22.1, 21.7 | 8.8, 8.2, 7.7 |
| | TPC-DS 67 | 3.4, 3.3, 3.1 | 3.1, 3.3, 3.4 |
| Bloom filter below the shuffle | `order_attribution`, 7 days | 29.1, 25.3, 23.3 | 19.2, 17.7, 18.8 |
| | TPC-H 17, scale factor 10 | 14.3, 13.8, 12.6 | 5.9, 6.1, 5.8 |
| | `inactive_users`, 14 days | 7.6, 6.1, 5.9 | 6.9, 6.5, 7.4 |

`inactive_users` gains nothing, because its partial DISTINCT already removes most rows. Filtering
NULL keys and dropping the window above an exact top-N were not measured by themselves.

## What failed

- **A bitmap made of existing operators.** To avoid a new operator, the key filter was first a table
  of `(key >> 6, bit_or(1 << key))`, probed by a semi join with a residual. It cost about 100 ns a
  row: `inactive_users` went from 6.5 to 15.3, and `order_attribution` only from 21.8 to 19.9. It
  was never committed.
- **Dictionary size as a distinct count.** Willow's writer abandons a dictionary early, so a column
  of 4 M unique keys looked nearly constant. `dominant_spans` broadcast 1.8 GB and went from 11 to 97.
  A dictionary now counts only if the data pages are small enough to hold indexes. The lesson is
  that broadcasts need a bound that does not trust join estimates: `BroadcastPolicy.isRiskBounded`.
- **Independent columns in composite keys.** TPC-H 9 joins on two keys that came from two tables.
  Multiplying their domains underestimated the result, which was broadcast twice.
- **Sampling a sort's keys at the scan** removes one of three shuffles of 1.3 GB from
  `crash_archive`, yet CPU time did not move (17.7 to 18.2 before, 18.4 to 19.9 after, on different
  commits). It stays because it holds less shuffle data; its effect on small workers is unmeasured.

## The worst gaps to DuckDB

Best of two runs on an 8-core virtual machine, before and after, on commits that also differ elsewhere.

| Change | Query | Before | After | DuckDB |
|---|---|---|---|---|
| A key filter's source may scan 1.5 rows per filtered row instead of 0.6 | TPC-H 10 | 1.42 s | 0.99 s | 0.73 s |
| | TPC-H 20 | 0.98 s | 0.70 s | 0.54 s |
| | TPC-H 21 | 1.94 s | 2.31 s | 1.78 s |
| An exact average splits into a sum and a count, so it is aggregated below a rollup | TPC-DS 22 | 0.96 s | under 0.32 s | 0.24 s |

## Larger broadcasts

`crash_archive` shuffled 1.2 GB of wide rows to meet a build input of 40 MB. The limit is now 64 MB if the avoided shuffle
is 16 times as large, and a wrong estimate may cost twice the probe input instead of once. The price is that a 256 MB
worker cannot share such a table among its tasks. throughput.md has the gain.

## Open

A planned broadcast never turns into a shuffle at run time. `HAVING` has a fixed selectivity, so
TPC-H 18 shuffles all of `lineitem` for a few orders. Floating-point sums and averages are not
aggregated below joins, because their states would have to pass through the join unrounded.

## Statistics must not choose rows

Ties are broken by the remaining columns in their physical order, and above a join that order followed the
build side. Statistics come from footers, which depend on how an upstream job spilled, so two runs could
have kept different rows under a `LIMIT`. Columns are now ordered by their ids below every sort.

The times in [tpc-timings.csv](tpc-timings.csv) are from commit 8121106.
