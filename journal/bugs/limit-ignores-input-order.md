# LIMIT ignored the order of its input

Found by a model that did not write the code, as were the regressions of the first fix.

- **Symptom:** `SELECT y FROM (TABLE t ORDER BY k DESC) LATERAL VIEW explode(array(id, k)) e AS y LIMIT 3` gave 0, 0, 1, and Spark 7, 9, 4.
- **Cause:** The binder drops a subquery's sort keys at lateral generators and `UNPIVOT`. Where it kept them, the elements of one row were ordered by value.
- **Fix:** If `RowOrders.expandsSortedRows` finds a generator or `UNPIVOT` above a sort, a `LIMIT` or a result is ordered by the sort keys, the input row's values and the element's index. That adds only projections. A cache marks such a view and supplies its stored keys. No other query is affected.
- **Test:** `SparkCompatibilityTest.limitFollowsTheOrderOfItsInput` and `resultHasTheElementsOfSortedRowsInTheirOrder`. Of 580 queries (sort direction × generator × filter, subquery, semi join or window × `LIMIT` × cache), 461 give the rows of Spark 4.1.2 in its order, and 113 differ in 353a5cc7 too. In 6, a cache has a generator, a subquery or semi join, and the computed key `id + 0`: 353a5cc7 ignored that sort too, but its rows arrived in the order of `id`, and the cache now shuffles them.
- **Cost:** Such a query sorts the generated rows, and hashes each array. Not timed.

## The first fix, mostly undone

It passed the keys through samples, semi joins and windows too, and numbered the generator's input rows with a window.

| Regression | Cause | Test in `SparkCompatibilityTest` |
|---|---|---|
| A subquery expression discarded the sort below a generator | `UnusedOrders` removed the sorts below every join | `limitFollowsTheOrderOfItsInput` |
| `row_number() OVER (ORDER BY (SELECT NULL))` replaced the sort | Its constant key counted as a sort | The same |
| `first(y) OVER ()` followed a descending sort in ascending order | The numbering window counted as the user's sort | `windowsAboveAGeneratorFollowADescendingSort` |
| A sort key failed for a row that a filter or semi join removes | No filter moves below the numbering window, and no semi join below a projection | `sortKeyIsNotEvaluatedForRemovedRows` |
| A selective filter took 1.4-1.9 s instead of 0.03-0.04 s on 6 million rows | The same window | `filterAboveAGeneratorOfSortedRowsNeedsNoWindow` |

A cache still numbers a generator's input, for `collect_list`, and had the same failing keys. `GeneratorFilters` now moves its filters below the generator first.

## Rejected

- Deriving the order below the sort as well, as `collect_list` does. That copies shared definitions, only to break ties that Spark leaves open, and a chain of 20 CTEs was refused (`SharedDefinitionTest.generatorAboveASortedChainRuns`).
- The array itself as a sort key: it would be copied for each element.

## Open

- A `LIMIT` follows neither a window's order, nor a sort below a sample, `LATERAL (SELECT 1)`, or a semi join without a generator or with a computed key (`limitFollowsAnOrderedWindow`, `limitFollowsTheSortBelowASample`, `limitFollowsTheSortBelowASemiJoin`, `limitFollowsAComputedSortKeyBelowAGeneratorAndASubquery`).
- Input rows that tie in the sort, and are equal in the array and all selected columns, interleave their elements (`elementsOfEqualSortedRowsStayTogether`).
