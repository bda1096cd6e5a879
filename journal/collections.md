# Collections of any size, and the order of their rows

## Problem

A hot key failed `collect_list`, `collect_set`, `string_agg` and `count(DISTINCT x) OVER` after the start, at 9,000,000 bytes
per group on any worker. A hash aggregation spills by partitioning, which cannot divide one group. Separately, the lists
ignored the order of an `explode`, a window or a sort under `PIVOT`: "the quick brown fox" came back sorted.

## Options

| Option | Assessment |
|---|---|
| Raise the limit, and restart the task with a larger minimum | A group's entries carry their lengths and keys and are sorted in memory, so 1 GB of values exceeds the largest page. Not built |
| Values out of line, behind a handle | Every kernel, comparison and shuffle would pin values. Not built |
| Sort the input, and append each group's values to unpinned pages | Chosen. The sort already spills, and the result's size is known before it is allocated |
| Evaluate `size`, elements and slices inside that operator | Misses uses in an outer query, above a join, or under `explode`. Not built |
| Rewrite those uses to aggregates of the input rows | Chosen. A rule that returns an array returns another collection of the same source, so the rules compose |

The rewrite runs twice: collections that are still read whole after the first pass are left alone in the second.

Collections with different orders share one sort: each row is copied once per order, with NULL in the other copies' columns.

The cost: an aggregation with a collection has no partial step any more. That changes little for a plain list, which a partial
step never shrank, but `collect_list(x) FILTER (WHERE rare)` beside a `sum` now shuffles and sorts every row. Not measured.

## Results

On a busy machine, one run each:

| Case | Result |
|---|---|
| Size, element, slice, sorted form, membership and `explode` of a 120 MB list on 256 MB workers | Correct (`CollectionTest`) |
| A list of 1.0 GB on one 8 GB worker: aggregate and write; read back; join, sort and write | 33 s, 10 s, 18 s |
| A string of 999,099,999 bytes: aggregate and write | 21 s; `DISTINCT` of it is correct |
| Ordered lists of 3 million rows, half on one key, 8 cores | 0.79 s; DuckDB 2.0.1 takes 0.70 s |

## Row order

A physical order would not survive spills and retries, so the planner derives sort keys instead. `ORDER BY` in a subquery
leaves a marker in the logical plan, because a side table of the binder is lost whenever a rewrite rebuilds a relation.

An `explode` needs an identity for its input rows, or the elements of two rows interleave. Sorting by the array itself would
carry it with each element, which is quadratic, and would still merge equal arrays. So a window numbers the input rows, within the
group keys where it can, and only if the collected value depends on the elements.

Wrong guesses, which Spark 4.1.2 corrected:

- An inner join of a sorted subquery with `VALUES` gave the order of `VALUES`. Spark streams whichever input is larger, so the
  order is left to chance, and the test uses a left join.
- `first` under `PIVOT` skips NULL when a result is not numeric.
