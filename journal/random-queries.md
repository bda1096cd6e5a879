# Random queries against DuckDB

The binder, optimizer and operators are all ours, so they need an independent oracle. `RandomQueryTest`
generates one text that both engines accept and whose result is unique: doubles are multiples of 1/8,
so sums are exact, and LIMIT and positional windows order by all columns. Only averages and variances
use a tolerance. Arrays, structs and maps are not generated, because the dialects differ;
`SparkCompatibilityTest` covers them.

Each 5,000 seeds get new tables and a new cluster: 1 to 3 workers with pools of 32 to 128 MB and, in two
rounds of three, revocation at every safe point.

| Seeds | Generator | Match | Differ | DuckDB fails |
|---|---|---|---|---|
| 0 to 14,999 | First version | 15,000 | 0 | 0 |
| 15,000 to 24,999 | Adds nested and non-equality subqueries, ANY, ALL and expression keys | 9,999 | 1 | 0 |
| 100,000 to 199,999 | The same | 99,981 | 17 | 2 |
| 200,000 to 300,099 | Adds large plans, small tasks and the recheck below | 100,097 | 0 | 3 |

The last run took 20 minutes on an 8-core virtual machine. 63% of its results had rows.

## The bug in Willow

`SELECT a, b FROM (SELECT k AS a, k AS b FROM t) GROUP BY CUBE (a, b)` (seed 24,274). The binder gave
both aliases one column, so a grouping set could not make only one of them NULL. Each further name of a
value now gets a copy.

## The 17 differences were the oracle's

- In 7, DuckDB 2.0.0.1 typed `EXTRACT(HOUR FROM NULL)` as DOUBLE and printed `5.0` for `5`. Integers are
  now compared by value.
- In 10, DuckDB gave Willow's result once its optimizer was disabled. We read three of them: in two it
  kept rows for a string test on `NULLIF(s, s)`, which is always NULL, and in one it dropped rows for
  `>= ALL` over an empty table. The test now rechecks a difference without the optimizer and prints the
  seed. That happened 5 times in the last run.

## A wrong assumption

The first 125,000 queries seemed to cover the distributed plans, and mostly did not. Nearly all tables
were below the size that is always broadcast, and nearly all stages below the size of one task. Tables
large enough for shuffled joins, range sorts and aggregation below joins would have made the run far too
slow. `planner.size-factor` makes the planner believe in large tables instead, and
`coordinator.max-task-bytes` splits the small ones into many tasks.

## Review of the oracle's two relaxations

A model that wrote neither change reviewed them (model-reviewed). Neither was as strict as before.

- Comparing integers by value applied to both engines, so Willow could have returned `5.0` for an
  integer. Only DuckDB's text is normalized now.
- The recheck accepts either of two answers. That is sound where the unoptimized plan is the right one,
  and the pragma does not leak: `EXPLAIN` on the next connection is optimized again. But nothing bounded
  the number of rechecks, and 5% of the queries could fail in DuckDB and go uncompared. Both together
  are now limited to 0.1%, and a query on which DuckDB's optimizer fails is compared without it.

## A regression that took 50,000 queries to find

The planner compares `CAST(date AS TIMESTAMP)` with a literal as dates if the literal's cast folds, which
used to mean that it was exact. Folding was then extended to truncate timestamps, for partition pruning,
and `d >= TIMESTAMP '2026-03-02 12:00:00'` kept that day (seed 1,108,020). The bound must now convert back
to itself. No release had the bug.

On commit 8121106, seeds 2,000,000 to 2,099,999 all match: 63,960 return rows, none fails in DuckDB, and 13
are compared with DuckDB's optimizer off.
