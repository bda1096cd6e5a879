# A cache missed a refresh, or a write through a dropped table

Found by a model that did not write the code.

| Symptom | Cause | Fix |
|---|---|---|
| `REFRESH TABLE v` and `refreshTable` had no effect on the cached view of a DataFrame: the counts were 1, 1, 1, and Spark's 1, 2, 3 | The change named the view, but its cache has the name of the DataFrame's plan, which does not read the view | `Session.refreshCaches` records both names |
| A cached path lacked the session's insert through a table that was then dropped | The change named the table, whose location was looked up only at the next read | A write also records its locations: in Spark Connect those of its locks, in a script that of its own `CREATE TABLE` |

- **Cost:** While a Spark Connect session has a cache, each write looks up its locations once more.
- **Rejected, not built:** Looking the location up when the script is split, which precedes the check of privileges and would put it into the text of the user's jobs. Refreshing every cached directory after a write to a dropped table, which recomputes caches that Spark keeps. Storing the rows before the drop, which also fixes them earlier than Spark after unrelated drops.
- **Test:** `test_refresh_of_a_cached_view_lists_its_path_again` and `test_cache_of_a_path_sees_an_insert_through_a_dropped_table` in `test_caches.py`; `CachedViewTest.cachedPathSeesAnInsertThroughATableThatTheScriptCreatesAndDrops`.

## Locations from a script's text

Found by a model that did not write the code.

- **Symptom:** A cached path missed an insert through a table that was then dropped, unless the script's last `CREATE TABLE` had given that table its name and location. After `LIKE` or `RENAME` reused a name, an unrelated insert made it compute its rows again.
- **Cause:** `CacheTracker.locationsByTable` followed only `CREATE TABLE`, and trusted one without an effect.
- **Fix:** That map is deleted. Before a statement drops, renames, replaces or moves a table with a pending write, a job resolves the write in the catalog. If it concerns the cache, the job sets `willow.cache.isOutdated` on the hidden table, and the next reader's job stores the rows. Reports show it as `CACHE LAZY TABLE`.
- **Format:** Two names in the session's list of changes, which match no input. A driver of the previous release takes the job for one that stores stale rows, and misses the mark as it missed the write.
- **Cost:** One job without tasks for each such statement and each cache that reads a directory or a stored view. It locks the cache's inputs like any reader.
- **Rejected, not built:** Comparing the files that the cache has read, which would also follow the writes of other sessions. The locations of finished jobs, which expire before a JDBC session does.
- **Test:** `CachedViewTest.cachedPathFollowsTheLocationThatATableHadAtItsWrite`, `checkBeforeADropStoresNoRows` and the three `cachedPathSeesAnInsertThrough` tests.

## A refresh of a view above a cache

Found by a model that did not write the code.

- **Symptom:** `REFRESH TABLE` of `SELECT id FROM cached_frame` kept one row, and Spark had two.
- **Cause:** Spark refreshes the caches that contain the view's plan, and drops a projection that changes nothing from that plan.
- **Fix:** `Session.refreshCaches` continues to the input of a temporary view that selects `*`, or the known columns of another temporary view in their order.
- **Rejected:** Refreshing everything below the view. Spark 4.1.2 keeps the old rows below a filter, an expression or a subset of the columns.
- **Cost:** None. A list of all columns of a table is not recognized, since the session does not know them.
- **Test:** `test_refresh_renews_the_cache_whose_columns_a_view_repeats` in `test_actions.py`.

## Regressions of those fixes

Found by a model that did not write the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A run failed as a dependency cycle after another file dropped a cache's source | The check before a rename locked that source, although nothing read the cache later | A run's file omits a check that no job for the same view follows | `CachedViewTest.unusedCheckOfACacheClosesNoDependencyCycle` |
| `REFRESH TABLE` of a stored view, or of the view of `spark.table(t)` or `cached.select("*")`, kept the old rows of its input's caches | Only temporary SQL views were followed | `CacheStatus` follows stored views in the catalog, and the view of a DataFrame records its repeated input | `test_refresh_of_a_view_renews_the_caches_of_the_input_that_it_repeats` in `test_caches.py` |

- **Cost:** A job with a pending change looks up each written name in the catalog.
- **Open:** A stored view over another stored view, whose columns the catalog entry lacks. A temporary view that lists all columns of a table. The session lacks the table's columns, and the job lacks the view's definition at the refresh. Test: `PythonFunctionTest.refreshOfATemporaryViewWithAllColumnsRenewsTheCachesOfItsTable`, expected to fail.
