# A cached CHAR column no longer matched a shorter string

Found by a model that did not write the code, by running the same PySpark programs on Spark 4.1.2.

- **Symptom:** `WHERE code = 'a'` on a `CHAR(4)` column returned no rows after `cache()` or `CACHE TABLE`.
- **Cause:** The hidden table had the padded values, but not the declared length, by which a comparison pads its constant.
- **Fix:** It inherits lengths and defaults like any `CREATE TABLE AS`.
- **Found with it:** `select` and `withColumn` of `_metadata` were refused above a cached DataFrame; as in Spark they now read the files. `current_database()` was refused inside one.
- **Test:** `CachedViewTest.cachedCharColumnIgnoresItsPadding` and `test_caches.py`.
