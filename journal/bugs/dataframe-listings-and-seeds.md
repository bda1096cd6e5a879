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

## Later fixes

Found by a model that did not write the code.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| `observe` over a nondeterministic Python function described other rows than the write | The metrics' job called it again | `ObservedRows` stores the observed rows in a cache that only the request knows. [Since undone](observe-changes-rows.md) | One more job and a copy of the rows. A write to its own input is refused, since two jobs could lose a concurrent update. A request that is repeated after a failover can report other metrics |
| A sample of a checkpoint or cached SQL view of a sample kept all rows with the same seed | Stored rows had lost their seeds | The hidden table has them in a property | Such second samples have other rows than before |
| A path of over 4,096 files was read anew after an old file was moved into it | A sum cannot tell an addition from an overwrite | `FileSketch`, an invertible Bloom filter, identifies up to about 500 such files. With more, the action fails | 8 KB in the session for each such path |
| A variable or function with a cached column's name bypassed the cache | The cache's name digested each definition that a word might name | A lookup also tries the names without each variable, since the plan was valid without a later one. A column names no function | Up to 512 digests for a cached plan that names eight variables |
| An equal DataFrame over a stored view with `uuid()` read the first one's cache | The name was derived without the view's text | `cache()` reads that text, and then includes the plan ids | It does not see a metastore's views, and `CACHE TABLE` does not do it |

- **Rejected:** A checkpoint for `observe`, which loses references such as `df["a"]`. Refusing every such `observe`, although many functions are only marked nondeterministic to run once.
- **Test:** `ObservedFunctionTest` and the tests of stored samples, many files, definitions and random views in `test_actions.py`.

## Many directories

- **Symptom:** The second action on a path of over 512 directories read files that had arrived since the first.
- **Cause:** The session recorded no listing, because each directory's hash took space in it.
- **Undone:** Up to 10,000 directories, the session recorded only the files' summary and sketch, and took the ancestors of the recovered files for the directories. Each action and schema request then listed every directory. One partition of 5,000 on a local disk took 0.9 s instead of 0.6 s, but a model that did not write the code measured the figures below on S3. Each summary also took 8.2 KB of the session's 128 KB of listings, so 16 DataFrames of such a path evicted the listing of a small one.
- **Rejected, not built:** A digest for each directory, which allows pruning but finds an overwrite only in the middle of a scan. A modification time alone, which silently omits the files of an overwritten partition.
- **Test:** `SparkConnectTest.readerOfManyDirectoriesSkipsAFileThatArrivesLater` is expected to fail.

| One of 3,000 partitions, 30 ms for each request | 353a5cc7 | With the listing |
|---|---|---|
| First action | 0.7 s, 26 requests | 13 s, 6,069 requests |
| Later action | 0.7 s, 26 requests | 7 s, 3,035 requests |
| `select("id").columns` | 0.3 s, 23 requests | 6.5 s, 3,032 requests |

## A deletion beside older files

Found by a model that did not write the code.

- **Symptom:** In a path of over 4,096 files, one deleted file and two with older times failed the action, which should read the current files.
- **Cause:** `FileSubset` took every failed recovery with a higher file count for too many arrivals.
- **Fix:** With at most 400 more files, a failed recovery means that a listed file is missing.
- **Cost:** About one path in 15,000 with 400 such arrivals and no deletion is read anew.
- **Open:** A stored cache also fails after too many arrivals, since its DataFrame is bound with its listing. `PythonFunctionTest.cacheOfManyFilesOutlastsTheArrivalOfOlderOnes` is expected to fail.
- **Test:** The test of many files in `test_actions.py`.

## What Spark 4.1.2 does

| Program | Output | So |
|---|---|---|
| `a.union(b).cache()` over two rows each; two rows arrive in `b`, and the session appends two to `a` | The cache has 6, `a` 4 and `b` 2, with and without Connect | Willow now has the same. The tester had expected 8, 4 and 4 |
| `limit(100)` of eight files is collected and then written, on `local-cluster[2,1,1024]` | Common rows in five runs: 0, 0, 100, 0, 100. With `LIMIT` in the text: 100, 0, 0, 0, 100 | No bug |
| `df = spark.table("t").select(id * 10)` of the id 5 becomes the view `t`, and is collected | 500 on Spark's Connect server, and 50 without Connect | No bug of a Connect server. The manual has the difference |
| Two rows arrive between two counts of ``spark.sql("SELECT * FROM parquet.`path`")`` | 2 and 4 on Spark's Connect server | No bug |
| `spark.table(view).select("key").cache()` over a stored view with `uuid()` is collected twice | Two keys on Spark's Connect server | Spark does not even keep that cache. Willow does, for that DataFrame |
| A sample of a checkpoint of 2,088 sampled rows, with the same seed; a sample before and after the cache of dropped columns | 1,043 rows; the same rows | Both are bugs in Willow. The second is open |

## Open

Each has a test that is expected to fail.

- `observe` beside another writer. It needs metrics from the writing tasks: storing the observed rows first would split a read and a write of one table into two jobs, which loses concurrent updates.
- A second process in a session gets the first one's listings, `uuid()` values and caches. All derive from plan ids, which each process starts at 0, and the protocol does not identify a process.
  - Undone: Taking a call without an observed session id for a new process, which got a new seed. A model that did not write the code showed that each thread's first call can lack that id: in about half of the sessions, six or seven of eight threads stored other keys than they had just collected. The name of a cache also lacked the new seed. Test: `ConnectSessionTest.firstCallOfAnotherThreadKeepsTheSeed`.
  - Rejected: A session id for each process. Two threads' first calls would get different ones, and PySpark then fails. A digest of the plan in the seed, since a program that runs twice would repeat its keys.
- A sample of a table or path with the seed that selected its rows, and a sample before and after the cache of dropped columns. A value is a hash of the seed and the row's columns, and another hash would change every seeded sample.
  - Rejected, not built: Letting an earlier sample bypass the cache, which loses the values that the cache has fixed. Storing the dropped columns, which makes a narrow cache as large as its table.
- Over 512 directories or 100,000 files, a path is still listed anew by each action, since a full listing for each would take too long.
- A change of a variable that was declared before the cache, and that its column hides, renames the cache, since the name is derived before the plan is bound. So does a change of a setting that the plan does not use.
