# LIMIT ignored the order of its input

Found by a model that did not write the code.

- **Symptom:** `SELECT y FROM (TABLE t ORDER BY k DESC) LATERAL VIEW explode(array(id, k)) e AS y LIMIT 3` gave 0, 0, 1, and Spark 7, 9, 4.
- **Cause:** The binder dropped a subquery's sort keys at lateral generators, `UNPIVOT`, `TABLESAMPLE`, semi and anti joins, and uncorrelated lateral projections. Where it kept them, the elements of one row were ordered by value, and a window over all rows did not count as a sort.
- **Fix:** These operators pass the keys on. A `LIMIT`, a sorted result and a cache refine them with `RowOrders` if a generator, `UNPIVOT` or an ordered window without partitions is above the sort. A `LIMIT` follows such a window without a sort too.
- **Rejected:** Deriving the order below the sort as well, as `collect_list` does. That copies shared definitions, only to break ties that Spark leaves open, and a chain of 20 CTEs was refused (`SharedDefinitionTest.generatorAboveASortedChainRuns`).
- **Test:** `SparkCompatibilityTest.limitFollowsTheOrderOfItsInput` and `resultHasTheElementsOfSortedRowsInTheirOrder`. Of 182 queries compared with Spark 4.1.2, those that differ have tied sort keys, or a window with neither a sort nor a `LIMIT`.
- **Cost:** A generator between a sort and a `LIMIT` numbers its input rows, which takes a shuffle. A write of these operators above a sorted subquery is now sorted, as in Spark. Not timed.
