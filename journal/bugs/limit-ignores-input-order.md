# LIMIT ignores the order of its input (open)

Found by a model that did not write the code, as were the regressions of both attempts.

- **Symptom:** `SELECT y FROM (TABLE t ORDER BY k DESC) LATERAL VIEW explode(array(id, k)) e AS y LIMIT 3` gives 0, 0, 1, and Spark 7, 9, 4.
- **Cause:** The binder drops a subquery's sort keys at lateral generators, `UNPIVOT`, samples and joins, and ignores a window's order. At a generator in the select list it keeps them, but orders the elements of one row by value.
- **Status:** Two attempts made ordinary queries fail, slow or wrong, which is worse than the bug. Both are undone: row order, generators and their caches are planned as at 3396fa86.
- **Tests that are expected to fail:** `CachedViewTest.limitFollowsTheSortBelowALateralGenerator`, and in `SparkCompatibilityTest` `limitFollowsTheSortBelowUnpivot`, `limitFollowsTheSortBelowASample`, `limitFollowsTheSortBelowASemiJoin`, `limitFollowsAnOrderedWindow` and `resultHasTheElementsOfSortedRowsInTheirOrder`.

The tests in the tables pass, and are in `SparkCompatibilityTest` unless a class is named.

## First attempt (d5476b54, 539d942e)

It passed the keys through generators, samples, semi joins and windows, and numbered the generator's input rows with a window.

| Regression | Cause | Test |
|---|---|---|
| A chain of 20 CTEs was refused | Deriving the order below the sort copies shared definitions | `SharedDefinitionTest.generatorAboveASortedChainRuns` |
| A subquery expression discarded the sort below a generator | `UnusedOrders` removed the sorts below every join | `limitFollowsTheOrderOfItsInput` |
| `row_number() OVER (ORDER BY (SELECT NULL))` replaced the sort | Its constant key counted as a sort | The same |
| `first(y) OVER ()` followed a descending sort in ascending order | The numbering window counted as the user's sort | `windowsAboveAGeneratorFollowADescendingSort` |
| A sort key failed for a row that a filter or semi join removes | No filter moves below the numbering window, and no semi join below a projection | `sortKeyIsNotEvaluatedForRemovedRows` |
| A selective filter took 1.4-1.9 s instead of 0.03-0.04 s on 6 million rows | The same window | `filterAboveAGeneratorOfSortedRowsNeedsNoWindow` |

## Second attempt (275e425c)

Only for generators and `UNPIVOT`, it ordered by the sort keys, the input row's values, a hash of the array and the element's index, with no window.
A cache still numbers a generator's input, for `collect_list`, so `GeneratorFilters` moved its filters below the generator first.
Of 580 generated queries, 461 gave the rows of Spark 4.1.2 in its order.

| Regression | Cause | Test |
|---|---|---|
| A cache with a generator failed on `n > 0 AND a[0] > 17`, where `n` is computed. It needed no sort | `GeneratorFilters` moved the second conjunct below a projection and left its guard above | `cacheOfAGeneratorEvaluatesAConditionAfterItsGuard` |
| Exploding 20 JSON documents of 2,000 items took 5.9 s instead of 0.19 s | Each input of a selected expression became a sort key, so the document was copied for each element | `generatorAboveASortAddsNoUnselectedSortKey` |
| `ORDER BY id / size(a)` failed for an empty array | Spark infers `size(a) > 0` from a generator that is not `OUTER`, and applies it below the sort | `sortKeyIsNotEvaluatedForRemovedRows` |

It also still lost the sort at `json_tuple`, `uuid()` and `rand()`, and interleaved the elements of equal rows.

## For a next attempt

The second tester suggests the first two; none has been tried.

- When a filter moves below a projection, substitute the projection's assignments as the optimizer does, or stop at the first conjunct that it blocks.
- Hash the value keys together with the collection, so that no input column is copied for each element.
- Infer `size(a) > 0` from a generator that is not `OUTER`.

`GeneratorFilters` had also fixed a failure that is open again, and that 353a5cc7 does not have: a cache of `UNPIVOT` above a sort evaluates the sort key for rows that a later filter removes,
since it numbers the input rows (`cacheOfUnpivotEvaluatesNoSortKeyForRemovedRows`, expected to fail).
