# CACHE TABLE changed the results of first, last and collect_list

Found by a model that did not write the code.

- **Symptom:** Over a cached `VALUES`, `range`, `explode`, `UNPIVOT` or ordered window they followed the values instead of the rows. So did `LIMIT` of literal rows, and `monotonically_increasing_id` of a directory.
- **Cause:** The hidden table had only the keys of a top-level sort.
- **Fix:** It also has the keys that `RowOrders` derives, the positions in a directory's files, and whether the rows are literals (`CachedOrder`). The names of these columns say what they are.
- **Rejected:** Marking the scan as sorted, which would sort each reader's output and refuse stateful functions. An earlier release does read the new columns that way.
- **Test:** `CachedViewTest.cachedViewKeepsTheOrderOfItsRows`. `SparkCompatibilityTest.cachingAViewChangesNoResult` caches a seeded sample of the suite's queries and subqueries; `-Dwillow.split.count=3000` takes all. Of those 795, two differ: a cached unknown `IN` is false, so `NOT` of it is true. Spark 4.1.2 has the same counts with and without its cache.
- **Cost:** A few columns. A cached generator or `UNPIVOT` over a table numbers its input rows, which takes a shuffle. Not timed.
- **Regressions of the fix,** found the same way:
  - A join lost the `ORDER BY` of cached literal rows, because the cache stored the order below the sort. Spark cannot remove a sort inside a cache, so the stored keys now include it. Eight cases of `cachingAViewChangesNoResult` expected the order of the plain view, so it now skips such joins, and `cachedViewKeepsTheOrderOfItsRows` has their forms. Spark 4.1.2 ran six of the eight: five follow the cache's sort, and an inner join of a cached `range` follows its other input.
  - The cache evaluated the keys of an unread window, of a sort below a join or another sort, and an unread column below `UNPIVOT`. That failed on a division or a cast, and an unread window took ten times as long. `UnusedOrders` first removes these operators, as Spark does, and `UNPIVOT` numbers its rows by a source column. A plain view still follows such an order, which Spark leaves unspecified. Test: `CachedViewTest.cacheEvaluatesNoKeyOfAnUnusedOrder`.
  - A sort below `LATERAL (SELECT id + 1)` was removed like one below a join, but Spark turns that join into a projection. `RowOrders.isLateralProjection` keeps the sort. Binding it as a projection would change the seeded values above it. A `LIMIT` or a result above it still ignored the sort, because `FromBinder` returned every join without an order; it now passes that of the left input on. Test: `CachedViewTest.limitFollowsTheSortBelowALateralProjection`.
- **Remains:** `rand(seed)` hashes the columns of its input's tables, so its values differ above a cache. Equal values would need all those columns stored, or another hash, which would change every seeded sample. Neither was built. Spark 4.1.2 draws the same values before and after `CACHE TABLE` of `SELECT id + 1 FROM t`, so this is a bug; for a view with `GROUP BY` its values change too. Left to try: a view that keeps all those columns could record their positions, as `RowContent` does for a DataFrame.
