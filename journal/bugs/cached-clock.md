# CACHE TABLE did not keep current_timestamp()

Found by models that did not write the code (vlake-16, wsql-1, wsql-2).

- **Symptom:** A script loaded rows with a cached load time, deleted the rows older than that time, and so emptied the table.
- **Cause:** Each statement evaluates a cached query again, with its own time.
- **Fix:** Each job's text has a `CacheHistory`: the statements at which Spark would evaluate or discard a cached view. The binder gives the view,
  and the views and functions inside it, the start time of the first job after that statement. A run finds it among the job's predecessors, a retry
  among the committed jobs, a request among its writes, and a JDBC connection keeps it in its session text. The same job seeds `uuid()` in a stored view.
- **Failed attempts:** Refusing the first reader came too late, after a `TRUNCATE`. Refusing `CACHE TABLE` itself could not see into stored views.
  The run's start as the cached time would change in a retry.
- **Superseded:** `CACHE TABLE` now [stores its rows](../cache-table.md), and `CacheHistory` is gone. The rest of this page describes the earlier fix.
- **Subqueries (bsql-8):** A write to a table that only a subquery expression reads also renewed the time. Spark 4.1.2 renews it after a write to a
  table in `FROM` or in a CTE, and to an Iceberg table in a scalar, `IN` or `EXISTS` subquery, but not to a Parquet table there. `TableBinder.listCacheInputs`
  now follows that. `REFRESH TABLE` of an Iceberg table in a subquery renews the time only in Willow.
- **Test:** `CachedViewTest`.
- **Cost:** While a view is cached, a script's statements are parsed once more, and a JDBC statement takes up to two more requests.
