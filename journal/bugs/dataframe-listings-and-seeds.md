# A DataFrame's cache, metrics or listing disagreed with its other actions

Found by a model that did not write the code. These remained after [the first fixes](dataframe-actions-differ.md).

| Symptom | Cause | Fix |
|---|---|---|
| A cache over two paths had the new files of both after a write to one. A cache's first rows had files that its reader lacked | The job that fills a cache ignored all listings | It ignores only those that overlap a name which the session has written or refreshed |
| `observe` over `current_timestamp()` had another time than the write | The metrics have a job of their own | Both jobs carry the log's time of the request, in the marker that multi-inserts use |
| A path of over 4,096 files was listed by each action | Their hashes would not fit the session | It records their latest modification time and the sum of their hashes. A later job takes the files up to that time if they have that sum |
| A cache was computed again after an interrupted write, or one that `ignore` skipped | Only a statement's error proved that nothing had changed | So do the job's outcome and an unchanged listing |

- **Rejected:** Refreshing all readers of a refreshed cache, which Spark does not do.
- **Cost:** Each action lists a path of up to 100,000 files in full. `now()` of an observed write precedes its wait in the queue.
- **Test:** `test_cache_has_the_files_of_its_readers` and `test_write_without_an_effect_keeps_the_cache` in `test_caches.py`; the tests of metrics and many files in `test_actions.py`.

## What Spark 4.1.2 does

| Program | Output | So |
|---|---|---|
| `a.union(b).cache()` over two rows each; two rows arrive in `b`, and the session appends two to `a` | The cache has 6, `a` 4 and `b` 2, with and without Connect | Willow now has the same. The tester had expected 8, 4 and 4 |
| `limit(100)` of eight files is collected and then written, on `local-cluster[2,1,1024]` | Common rows in five runs: 0, 0, 100, 0, 100. With `LIMIT` in the text: 100, 0, 0, 0, 100 | No bug |
| `df = spark.table("t").select(id * 10)` of the id 5 becomes the view `t`, and is collected | 500 on Spark's Connect server, and 50 without Connect | No bug of a Connect server. The manual has the difference |
| Two rows arrive between two counts of ``spark.sql("SELECT * FROM parquet.`path`")`` | 2 and 4 on Spark's Connect server | No bug |

## Open

Each has a test that is expected to fail.

- `observe` over a nondeterministic function, or beside another writer. It needs metrics from the writing tasks: storing the observed rows first would split a read and a write of one table into two jobs, which loses concurrent updates.
- A second process in a session gets the first one's listings, `uuid()` values and caches. All derive from plan ids, which each process starts at 0, and the protocol does not identify a process.
  - Undone: Taking a call without an observed session id for a new process, which got a new seed. A model that did not write the code showed that each thread's first call can lack that id: in about half of the sessions, six or seven of eight threads stored other keys than they had just collected. The name of a cache also lacked the new seed. Test: `ConnectSessionTest.firstCallOfAnotherThreadKeepsTheSeed`.
  - Rejected: A session id for each process. Two threads' first calls would get different ones, and PySpark then fails. A digest of the plan in the seed, since a program that runs twice would repeat its keys.
- A sample of stored rows with the seed that selected them, and a sample before and after the cache of dropped columns. A value is a hash of the seed and the row's columns, and another hash would change every seeded sample.
- A file that is moved into a path of over 4,096 files keeps its time, so the sum differs, and all files are read as after an overwrite. Over 512 directories, a listing would prevent the pruning of partitions.
- A variable with the name of a cached column renames the cache, since the name is derived before the plan is bound. For the same reason, an equal DataFrame over a stored view with random values reads the cache.
