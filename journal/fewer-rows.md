# Fewer rows and passes in scans, joins and aggregations

## Problem

Telemetry, TPC-DS and payments were 1.4 to 1.8 times as fast as DuckDB 2.0.1, against a target of 2, and no method had more than 4% of a profile.
So we ranked their jobs by CPU time, and compared the rows at each operator with the least that the query needs. Most plans had no waste. The table lists those that did.

**Method.** `speed.nights --seed 4177 --size 0.25`. Two warm workers of 8 cores, one of each build, ran the same query at the same time on a machine with a load of 80 to 160 on
32 cores. Figures are the worker's CPU seconds, the least of two to four runs. Equal code differed by up to 15%. The builds had several changes; each row names queries in which one of them applies.
These runs did not compare outputs. `TpcTest`, `QueryRewriteTest` and `RandomQueryTest` did, and one run each of telemetry and payments with all changes matched DuckDB.

## Kept

| Change | Query | Before | After |
|---|---|---|---|
| A chain that 256 rows of a batch share is joined one build row at a time; a batch of one group is aggregated in registers | The three `rule_breaches` jobs | 20.1 | 13.8 |
| And the group cache keeps ranges that only lack credit | The same, in a later series | 15.9 | 9.2 |
| A bitmap for each integer column of a composite key filters the scan first | TPC-DS 24a, 17, 64, 50, 93 | 1.9, 1.5, 1.5, 0.84, 0.81 | 1.0, 0.95, 0.95, 0.45, 0.40 |
| A final aggregation applies the runtime filters of joins to its input | TPC-DS 78 | 4.0 | 3.1 |
| The finest level of a rollup has its own pass | TPC-DS 67 | 5.5 | 4.4 |
| Aggregation below a small join for up to 150,000 groups of 250 rows | TPC-DS 14a | 4.0 | 2.6 |
| | TPC-DS 36, 43, 70, the other plans that change | 0.69, 0.43, 0.75 | 0.69, 0.46, 0.91 |
| The states of moments are prefetched | `h2o_09` | 0.86 | 0.71 |

All 103 TPC-DS queries went from 96.3 to 90.1 s, before the change to query 14. These loops were measured only in profiles:

| Change | Jobs | Its methods before | After |
|---|---|---|---|
| Short runs of definition levels in one loop | 52 TPC-DS queries | 1.7 | 1.1 |
| One comparison instead of a three-way sign, with the constants above | `rule_breaches` | 1.7 | 1.1 |
| An unsigned minimum clamps 32-bit keys; query 14 also had fewer rows | 16 TPC-DS queries | 1.3 | 0.9 |
| ASCII runs of other strings by words | `feed_quality`, `descriptor_directory` | | Within the noise |

Not timed: one pass over the NULL bits of all arguments and of a gathered column, nullable keys compared without a branch, and selected dictionary entries in one pass.

**Wrong guess: the hot chain alone would do.** It halved the cost of the hot key, but the other rows became slower. The group cache had paid for clearing its entries with the hot rows.
Without them it ran out of credit, forgot its ranges, and never converged on the tail of a Zipf distribution.

**Why the rollup scans twice.** Query 67 has 4 million finest groups for 8 million rows, and copied each nine times. Reading the finest groups' shuffle a second time would need the levels to agree on the codes of their
string keys, which a later rewrite assigns. A second scan needs no new operator. At scale 60 the copies were 48 of the query's 84 s; that size was not timed again.

## What failed

| Attempt | Before | After | Why |
|---|---|---|---|
| Distinct counts of integers and short strings in a set whose slots hold the group and the value: `card_features`, `shared_devices` | 13.0, 3.2 | 12.7, 3.5 | It saves one of two cache misses, but its scalar probe loop mispredicts and crosses cache lines, which the table's passes do not |
| The same, half full and starting at a cache line | 12.5, 3.3 | 13.2, 3.6 | |
| Loading the next 4 KB of a page before decoding its runs: those methods in 52 TPC-DS queries | 3.4 | 3.3 | The time only moved to the loads |

Neither was committed. Estimated and not built: filtering runs of dictionary codes without expanding them (2% of the small TPC-DS queries, since the selected rows then need a rank each),
and building a broadcast table in several tasks (0.5 s of waiting in `dominant_spans`, while other jobs use the cores).

## What stands in the way

The rest is flat. Warm, on that machine:

| Night | CPU s | Largest parts |
|---|---|---|
| TPC-DS | 125 | Parquet decoding and scan filters 40%, aggregation 29% |
| Payments | 175 | zstd 16%, hash tables 15%, of which half are the two loads that miss the cache; copying rows 8% |
| Parcels | 185 | zstd 24%, hash tables 12%, copying rows 6% |

The decoding loops are scalar, at 6 to 25 instructions for each value. C2 vectorizes [neither a gather nor a loop over two off-heap arrays](kernel-loops.md), so a further large step needs the Vector API.
