# A cache in Spark Connect followed writes that Spark's cache ignores

- **Status:** fixed
- **Symptom:** After `CACHE TABLE batch AS SELECT * FROM source WHERE id NOT IN (SELECT id FROM target)` and `INSERT INTO target SELECT * FROM batch`, Spark 4.1.2
  counts the inserted rows in `batch`, and Willow counted 0. A cached `current_timestamp()` changed with each action.
- **Cause:** Through Spark Connect, `cache()` and `CACHE TABLE` stored nothing.
- **Fix:** They [store their rows](../cache-table.md#spark-connect) as SQL files do.
- **Test:** `test_caches.py`, and `ConnectFailoverTest` with `checksCaches`.
- **Cost:** One job and a replicated write for each cache that is read. It was not timed.
