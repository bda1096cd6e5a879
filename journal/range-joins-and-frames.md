# Quadratic joins, windows and wide aggregations

## Problem

Some ordinary queries took 10 to 2,000 times DuckDB's time: a distinct count over a hot partition, band joins with a hot key,
`FULL JOIN ... BETWEEN`, two inequalities, moving aggregates over long frames, and many medians.

## Range joins

| Option | Assessment |
|---|---|
| Extend the planner's bins to joins with keys | Parallel, but copies each range up to five times and reads it twice, also for keys with three rows. Statistics do not show a hot key. No answer to two inequalities |
| IEJoin | Its permutation and bitmap are read at random, so it does not spill |
| Sort both inputs; a tree of minimums over one | Chosen. Bands, intervals, overlaps and two inequalities are all one dominance query |

A batch of queries descends the tree together, so a page is read once per batch. The operator chooses between this and the
hash join from the second moment of 512 hash buckets, at the cost of one copy of a build input that is not a broadcast.

## Frames

- The two stacks called an accumulator once per row. Now a batch updates only the shortest back and front that hold each row,
  and a state-to-state `combine` chains them. That also replaced the logarithmic path for short frames.
- The moving percentile read its frame again after every 1,024 ranks of drift: quadratic on a trend. Two heaps do not spill.
  Now two sorts give each row a position, and a cursor follows a bitmap of positions.
- A distinct count links each row to the previous and next row of its value, with the same two sorts.
- A variance was finished in `BigInteger`. It now uses 106 bits, unless over 40 of them cancel.
- Splitting a double into bins by shifts instead of conversions: `corr` of 10 million rows, 1.76 to 1.03 CPU seconds.
- A window total of 100 rows per partition as a join: 1.11 to 0.89 CPU seconds.

## Wide aggregations

Fifty medians stacked fifty sorts that each carried all columns. As rows of a slot and a value they share one: 8.75 to 0.38 s.
A projection of 3,000 arguments fit only tens of rows in a batch. Computing eight at a time, together with sums in registers
(the two were not timed apart): 6.1 to 1.7 s.

## Results

`bench/generate.py cliffs`, `bench/speed/time_queries.py`; 8 reserved cores of a busy machine, medians of 3 or 7 alternating runs
from a cold start. The earlier figures of these queries are from other data, so they are not repeated here.

| Query | Willow, s | DuckDB 2.0.1, s |
|---|---|---|
| Distinct count over a partition, 1 million rows | 0.17 | 0.06 |
| Running and moving distinct count, 3 million rows | 0.72, 1.25 | 2.57, 3.27 |
| Band self-join of a hot key, 100,000 rows | 0.22 | 10.17 |
| `FULL JOIN ... BETWEEN`; two inequalities; 30,000 rows | 0.08 to 0.62; 0.11 | 0.04; 0.04 |
| Range join to a subquery over `range` | 0.24 | 0.18 |
| Running median; `max_by` over 5,000 rows | 1.34; 0.51 | 2.37; 0.35 |
| `stddev`; `covar_pop` over 5,000 rows, unsplit | 1.19; 1.81 | 0.40; 0.39 |
| 50 medians, without and with keys | 0.38, 0.74 | 0.29, 0.28 |
| 300 distinct counts; 3,000 sums; three percentiles | 1.83; 1.71; 0.60 | 4.55; 2.19; 0.33 |

The small joins are near the fixed cost of a job. The variances are bound by the hot partition's one task. An eighth of
the fallback's size threshold for them gained nothing (1.31 and 2.12 s) and was removed; in the one run that we inspected, the plan
did not appear to switch. With 1,000 rows, 3,000 sums take 0.8 s, nearly all of it in the coordinator, mostly
parsing and binding.

## What did not pay

In the window jobs of the nightly and telemetry workloads, no window or accumulator method has over about 2% of the samples. The
time is in zstd, the sort and the shuffle, so those jobs were left alone.

Not divided among tasks: RANGE frames with an offset, whose boundary rows have no bound, and running percentiles and distinct
counts, whose state is the whole prefix.

## Second pass

51d4ee75 on a virtual machine of 8 cores, with a new seed; medians of three runs that alternate with DuckDB. Growth is from separate runs of Willow
alone on `generate.py cliffs` at scales 1 and 10. The last column is another machine, shortly before that commit.

| Query | Willow, s | DuckDB 2.0.1, s | Ratio | Growth | Ratio elsewhere |
|---|---|---|---|---|---|
| Distinct count over a partition | 0.153 | 0.079 | 1.94 | 4.6 | 1.50 |
| Band self-join of a hot key | 0.145 | 5.47 | 0.03 | 3.4 | 0.02 |
| `FULL JOIN ... BETWEEN` | 0.067 | 0.033 | 2.05 | 1.0 | 4.20 |
| Two inequalities | 0.095 | 0.048 | 1.95 | 1.5 | 2.05 |
| Range join to a subquery | 0.135 | 0.161 | 0.84 | 1.9 | 0.58 |
| Running median | 1.26 | 2.00 | 0.63 | 8.1 | 0.32 |
| `max_by` over 5,000 rows | 0.52 | 0.36 | 1.46 | 11.1 | 1.36 |
| `stddev` over 5,000 rows | 0.99 | 0.37 | 2.71 | 7.8 | 2.14 |
| 50 medians | 0.41 | 0.35 | 1.17 | 1.2 | 0.84 |
| 300 distinct counts | 1.27 | 5.16 | 0.25 | 3.8 | 0.34 |
| 3,000 sums | 1.93 | 1.51 | 1.28 | 1.9 | 1.18 |
| Three percentiles | 0.53 | 0.31 | 1.71 | 9.6 | 1.40 |
| `IN` with 90,000 strings | 4.52 | 2.50 | 1.81 | 1.1 | 2.13 |

On the other machine, three percentiles once grew 17 times, after 8.0 and 8.9 in two earlier runs. The 300 distinct counts grew 17 times there, because one task
combined their groups; that estimate is fixed. The outputs of these queries match. A moving `covar_pop` differs from DuckDB's by about 1e-10, and DuckDB's own
error against exact fractions reaches 8e-9 on such data.

**The small joins** run for 30 ms in one task. In a profile of a new cluster, 35 to 65% of the workers' samples are JIT compilation, and the join has 12 to 28%.
The rest of the time is the job's fixed cost, so no further attempt was made on the join itself.

**The moving deviation** is bound by the hot partition's task: 35% of the samples are in the accumulator, 19% in rows and the sort, 11% in zstd.

| Attempt | Result |
|---|---|
| Batched stacks and a 106-bit result (above) | 1.19 s |
| An eighth of the fallback's size threshold (above) | No gain. The plan did not switch, because the test of the ratio failed too |
| Both tests weighted by four for such calls (1da8e27d, removed by d742d314) | It switches: 1.14 to 1.05 s, and 1.84 to 1.59 for `covar_pop`, for 70% more CPU time |
| A fast path for integers | Halves `corr` of integers, but these values are fractions |

Subtracting the leaving row would avoid two of three merges. But a binned sum drops digits below its largest value, so the result would depend on rows outside the frame.

**Phases made a moving median seven times slower** than DuckDB (5.2 s, from 0.55): each part of the divided task sorted the whole partition for its index, looked
slow and was divided again. Such windows now stay in one task (1.7 s). Only rerunning this workload showed it.
