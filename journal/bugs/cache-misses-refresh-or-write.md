# A cache missed a refresh, or a write through a dropped table

Found by a model that did not write the code.

| Symptom | Cause | Fix |
|---|---|---|
| `REFRESH TABLE v` and `refreshTable` had no effect on the cached view of a DataFrame: the counts were 1, 1, 1, and Spark's 1, 2, 3 | The change named the view, but its cache has the name of the DataFrame's plan, which does not read the view | `Session.refreshCaches` records both names |
| A cached path lacked the session's insert through a table that was then dropped | The change named the table, whose location was looked up only at the next read | A write also records its locations: in Spark Connect those of its locks, in a script that of its own `CREATE TABLE` |

- **Cost:** While a Spark Connect session has a cache, each write looks up its locations once more.
- **Open:** SQL that writes and drops a table which the same script has not created. Test: `CachedViewTest.cachedPathSeesAnInsertThroughAnExistingTableThatIsDropped`, expected to fail.
- **Rejected, not built:** Looking the location up when the script is split, which precedes the check of privileges and would put it into the text of the user's jobs. Refreshing every cached directory after a write to a dropped table, which recomputes caches that Spark keeps. Storing the rows before the drop, which also fixes them earlier than Spark after unrelated drops.
- **Test:** `test_refresh_of_a_cached_view_lists_its_path_again` and `test_cache_of_a_path_sees_an_insert_through_a_dropped_table` in `test_caches.py`; `CachedViewTest.cachedPathSeesAnInsertThroughATableThatTheScriptCreatesAndDrops`.
