# Work that a plan can avoid

## Problem

Three nights that the engine was not tuned on ran no faster than DuckDB 2.0.1, and single queries took 1.65 to 1.98 times as long.
Most TPC plans had no obvious waste. So we wrote what those nights probably hold: 57 ordinary jobs over an event log
(`generate.py etl --scale 0.3`, 30 million events). The worst took 15 times DuckDB's CPU time.

Lesson: each new batch of 12 to 30 queries took minutes to write and found at least one cliff, and the worst cliffs were wrong
estimates, not missing rewrites. Do that before building a rewrite from a list.

Figures are medians of three alternating runs on warm clusters of 2 workers x 4 cores, on virtual machines of 8 cores. Their speed
drifts, so differences below 15% are noise. Several changes share a commit; each row is a query whose plan differs in that respect only.

## Rewrites

| Change | Query | CPU s before | After |
|---|---|---|---|
| Unrounded states pass through grouping sets | `rollup_scores` | 11.6 | 2.9 |
| And through joins | `report_by_name` | 2.6 | 2.0 |
| | `channel_scores` | 6.7 | 7.1 |
| A preaggregation without proof that keys repeat | `channel_reach`, `user_report` | 11.1, 6.3 | 7.2, 4.5 |
| | TPC-DS 38 | 3.5 | 2.1 |
| Decimal division by a constant cannot fail, so it goes below a join | TPC-DS 4 | 14.6 | 10.8 |
| String functions in keys run once per group of their arguments (with a larger dictionary limit in `FunctionNode`) | `agent_families` | 45.9 | 7.1 |
| Distinct measures read a scan with small joins again | `category_days` | 13.4 | 11.2 |
| And do not read a selective scan again | TPC-DS 28 | 12.5 | 6.6 |
| Copies of an aggregation get the same measures | `funnel_joins`, `daily_change` | 8.6, 5.5 | 6.0, 3.7 |
| No key filter goes into one such copy | TPC-DS 2 | 2.4 | 1.7 |
| An aggregation partitions by its reader's keys | `favorite_category`, `user_features`, `page_pairs` | 7.3, 5.5, 2.2 | 6.0, 4.9, 2.1 |
| And a union of such branches is not shuffled again | `session_ends` | 17.5 | 14.2 |
| Window totals with equal keys share one aggregation | `outliers` | 10.8 | 7.3 |
| An unread left join to unique keys is dropped | `unused_join` | 2.7 | 0.3 |
| The larger side of `EXCEPT` keeps its duplicates | `new_visitors` | 6.2 | 5.2 |
| A chain of `UNION` removes duplicates once | `union_chain` | 9.2 | 6.5 |
| Aggregations without keys share a scan | TPC-DS 9, `report_checks` | 7.0, 1.8 | 1.7, 1.4 |
| Percentiles in two passes | `latency_percentiles` | 22.4 | 11.5 |
| Runtime filters pass decimal arithmetic | TPC-DS 32 | 1.8 | 1.3 |
| Sorted groups are sampled at the scan | `sorted_urls` | 17.2 | 15.5 |
| Moments of integers add one digit | `h2o_09` | 1.8 | 1.1 |

`channel_scores` gains nothing, because a session's eight rows are smaller than their three states (240 bytes).
Within the noise, or not timed by themselves: one task for few groups, Bloom filters without a combining stage, no key filter for a small
probe input, the best-key test of `max_by`, and about a fifth less planning work (from a profile; a TPC-DS plan takes 13 to 105 ms).

**How states pass a join.** A BINARY state per measure would inflate every row that bypasses a partial aggregation. So a
`Preaggregate` emits the ordinary intermediate columns, and the aggregation above takes them as arguments. It has partial steps only,
also after its shuffle: it never spills, needs no true estimate, and leaves the join's hot partition divisible.

**Partitioning by fewer keys.** The first version did so whenever the keys had many values, and relied on a fallback plan for hot keys. That
fallback does not start in a busy cluster. Now the other keys' domains must bound the groups of a hot key.

## Estimates

| Wrong estimate | Query | Seconds before | After |
|---|---|---|---|
| `row_number() = 1` kept one row of all, so one task sorted the result | `sorted_latest` | 4.4 | 2.1 |
| A hot value, or correlated patterns, did the same | `hot_user_export`; one like `pattern_export` | 3.1; 9.3 | 1.1; 2.1 |
| `HAVING count(*) = 1` kept one group, so 25 million were broadcast | `single_visits` | 3.0 | 1.3 |
| A file's short last row group made a column look sorted, and a many-to-many join came first | TPC-DS 24a | 2.5 | 1.3 |

A selectivity of 0.05 for every `HAVING` gave TPC-H 18 its key filter, but would broadcast the result of `count(*) > 1`. It now needs a threshold of 5.
An underestimated scan is still broadcast, up to the fallback's threshold: 15 million rows in one probe. Running the scan again would cost as much CPU time.

## What failed

- **Interleaving splits** (859937e6, removed by 083e9724). A runtime filter on a date leaves all work to the tasks that have those dates.
  Giving each task ranges from all over the table took TPC-DS 99 from 0.36 to 0.22 s and 57 from 0.74 to 0.58, but 3 from 0.31 to 0.40 and 75
  from 1.17 to 1.58, with a quarter more CPU time: each range read the footer again.
- That showed a cost of every scan: 6 to 7 ms per task to decode the footer. Skipping unread chunks without decoding them took it from
  10.4 to 6.8% of the workers' samples in TPC-DS 20, and from 5.5 to 3.8% in 42, which wall times do not resolve.
- **A preaggregation of 51,000 groups without a shuffle** took TPC-DS 22 from 3.1 to 5.8 CPU s. Its keys recur in a cycle, which the partial
  aggregation took for clustering and flushed forever. `InsertionPolicy` now lets one table grow.

## Not built

| Idea | Expected gain | Why not |
|---|---|---|
| One CTE for readers with different filters | 1.4x on six TPC-DS queries | A measure that only one reader needs could fail on another's groups, and date filters prune anyway |
| Rollups partitioned by a prefix | 1.6x on TPC-DS 67 | Only if the finest groups are nearly the rows |
| Measures from both join inputs | A third of `mixed_measures` | Needs weighted sums |
| One shuffle for windows with nested keys, written from fine to coarse | A fifth | A hot key would sort all of them in one task |
| Top-N below left joins, late payload columns, page indexes | Under 2x | Such queries already match DuckDB |

## What remains

56 of the jobs take 0.87 times DuckDB's time in the geometric mean, with equal outputs; the 57th was left out because DuckDB needs 10 s. The worst are `activity_union` (2.4),
`agent_families` and `channel_scores` (2.0). The first 54 also ran correctly on 256 MB workers. [The results](results.md#single-queries) have the other suites.

| Above 1.5x + 0.1 s | Profile or cause |
|---|---|
| TPC-H 1 and 10, TPC-DS 1 | The first queries of a cold cluster. Warm, TPC-H 1 has 29% in accumulators, 21% in decimal arithmetic and 13% in compilation |
| TPC-DS 17 | 22% decoding and 15% probing, for all of `store_sales`; DuckDB uses a fifth of the CPU time |
| TPC-DS 21, 39, 57, 99 | Pruning by date leaves few tasks with work (see interleaving). In 39, deviations are 18% |
| TPC-DS 67 | 24 million rolled-up rows with long string keys: 43% hashing, comparing and copying them, 26% shuffle |
| `click_16` | 90 sums of a column plus a constant, 13 times DuckDB's time. The checked addition is 63%, at 3 ns per row through two index arrays |
| `h2o_06`, `h2o_09` | Sorting groups of 1,000 rows for a median; exact moments |
| `click_03` | Flat: slots 24%, rows and keys 13%, decompression 10% |
| `anti_*_high` | In `anti_long_high`, decompression is 19%, and hashing and comparing strings 14%. Warm it takes 4.9 CPU s against DuckDB's 5.4, and in its first two runs 11.5 |
| Two scalar functions | [The first runs](scalar-kernels.md) of such queries cost up to three times the later ones |

A partial aggregation of 300,000 groups that come in a cycle, as 300 distinct counts of a million rows do, freezes its table early and emits 258 million of 300 million rows.
The [rule that was blamed](hash-aggregation.md#the-insertion-policy-and-keys-that-recur-in-cycles) has been removed, and the query was not timed again.
