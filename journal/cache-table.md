# CACHE TABLE stores its rows

**Problem.** Each job evaluated a cached view again. Three rounds of fixes made its ties, its [clock](bugs/cached-clock.md) and its random values
repeatable, but an [incremental load](bugs/cached-subquery-rows.md) was still empty the second time that it read its batch. No rule about
evaluation can fix that, since the rows that the subquery read are gone.

## Where the rows live

| Option | Outcome |
|---|---|
| Pin the snapshots of the view's tables | Rejected: an overwrite deletes a directory table's files |
| Keep a stage's output in the workers' pools | Rejected: a lost worker would need the old inputs, and a retry comes hours later |
| A hidden managed table, written by an ordinary job | Chosen. Commit, replication, locks and failover exist already, and no stored format changes |

It costs one job and a replicated write of the rows. Readers no longer evaluate the view. Neither was timed.

Its columns keep the view's types. The first design stored a nested untyped NULL as a string, as exports do, so `array()` in a union with `array(1)` gave `["1"]`.

## When they are stored again

Spark evaluates a cache again after the session writes one of its tables, and scripts rely on that.

| Option | Outcome |
|---|---|
| Compare the versions of the inputs | Rejected: compactions and other sessions would renew `now()`, and directory tables have no version |
| Refresh in the writing job | Rejected: a job commits one table, and most caches are not read again |
| The script lists its writes in `CachedViews`, and puts a job before the next reader | Chosen |

A script is cut into jobs without the definitions of stored views, so that job decides (`CacheStatus`) and may have no effect. Without any
knowledge of the catalog, `CACHE TABLE dimension` would double the jobs of its file, so `CacheScope` tells which names are tables now. That can
differ between two attempts, so nothing may depend on which cache jobs exist:

- In a script they take ids of their own, and the numbers of its writes stay the same.
- In a retry they are not matched by their text. The first design did that; a refresh that the second attempt no longer needed would have let
  a later one pass for committed. One has committed if the next statement of its file has, or if [an equal one followed the file's writes](bugs/retry-stores-cache-again.md).
- A reader checks the pending writes itself, and evaluates the view if one concerns it.

A JDBC script that fails leaves its session unchanged, which would hide its committed writes from the cache. The driver therefore asks for
`statements_after_failure`.

## When they are freed

Drop jobs in the script would not run after a failure, and would run too early for a repeated request. Instead each job names its session's
cache tables as inputs, and `CacheExpiry` drops a run's table once no uncommitted job names it. A request drops what it no longer caches when it
ends. A heartbeat from JDBC would free abandoned rows sooner than the 24 hours, but needs a thread in each connection and a log entry for each
beat. Missing rows are always an error, never a new evaluation.

## Spark Connect

A session's `CachedViews` are one entry of its replicated `SessionLog`, and `CacheTracker` decides as for a script. A cached DataFrame has no name, though: Spark
finds it inside later plans, and `df["a"]` must still resolve through it.

| Option | Outcome |
|---|---|
| Checkpoint at `cache()`, and substitute the table | Rejected: Spark's cache is lazy, and follows the session's writes to its direct inputs |
| Keep the plan in the session as a hidden view | Rejected: a loop that caches each step would fill the session's 8 MB with the square of its length |
| Keep only a digest; each plan that contains the DataFrame defines the hidden view | Chosen. The job that stores the rows carries its reader's plan |

The digest covers the plan without its ids, and the definitions that its names resolve to. It includes the ids if random seeds or column references depend on them.
The reader still binds the cached plan, for the lineage of its columns, and then swaps the rows. A filter on a column that the cached DataFrame has dropped binds again without the cache.

A write's effect on the caches is replicated *before* its job is submitted, since the job commits even if its coordinator dies. It is recorded again afterwards,
because another thread may have stored older rows meanwhile, and is undone if the statement fails.

`test_caches.py` was run against Spark 4.1.2's Connect server, which corrected two guesses. Replacing a DataFrame's view uncaches that view's readers but not the DataFrame, and `dropTempView` does
the opposite. Spark also loses a cache in three cases that look accidental and were not copied: `uuid()` in SQL text, a DataFrame as an argument of `spark.sql`, and `outer()` in a subquery.

## Not compared with Spark

The counts in `CachedViewTest` were recorded from Spark 4.1.2 for the earlier fix. These rules come from knowledge of its `CacheManager` alone:
`UNCACHE` of a table or stored view also discards the caches that read it, and a write refreshes the readers of its directory.
