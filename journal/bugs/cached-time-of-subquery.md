# A change inside a subquery gives a cached view another time than in Spark

Found by a model that did not write the code.

- **Status:** fixed
- **Symptom:** A script replaces a view, or adds a column to a table, that a cached view reads only in a subquery expression. Spark 4.1.2 discards the cache,
  so each later statement has its own `now()`. Willow keeps the cached time. After a write to a table of a `LATERAL` subquery, Spark keeps the time and
  Willow renews it.
- **Cause:** `CacheHistory` has one kind of event for writes and for changed definitions, and `TableBinder.listCacheInputs`
  [ignores both in subquery expressions](cached-clock.md). It treats a `LATERAL` subquery as a table in `FROM`.
- **Fix:** The time is part of the [stored rows](../cache-table.md). `CachedViews.ChangeKind` tells a write from a changed definition, and a `LATERAL`
  subquery counts as a subquery expression.
- **Test:** `CachedViewTest.replacingTheViewOfASubqueryDiscardsTheCachedTime` and `writeToTheTableOfALateralSubqueryKeepsTheTime`.
