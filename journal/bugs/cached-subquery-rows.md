# A cached view sees writes to the table of its subquery

Found by a model that did not write the code, while it compared [the cached time](cached-clock.md) with Spark.

- **Status:** fixed
- **Symptom:** After `CACHE TABLE batch AS SELECT * FROM source WHERE id > (SELECT max(id) FROM target)` and an insert of `batch` into `target`,
  `batch` is empty. Spark 4.1.2 keeps its rows if `target` is a Parquet table. It evaluates the view again, as Willow does, if `target` is an Iceberg table
  or is read in `FROM` or in a CTE.
- **Cause:** Willow stored no rows for a cached view. Each job evaluated it on the current tables.
- **Fix:** `CACHE TABLE` [stores its rows](../cache-table.md). A refusal would have come after the write had committed.
- **Test:** `CachedViewTest.cachedViewKeepsItsRowsAfterAWriteToTheTableOfItsSubquery`, `incrementalLoadKeepsItsBatchInARetry` and
  `connectionKeepsItsBatchUntilUncacheOrClose`.
