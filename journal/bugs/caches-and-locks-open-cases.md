# Seven open cases of caches, row order, locks and the catalog's limit

Found by a model that did not write the code. Each showed on a real cluster, and not without its trigger.

- **Status:** open. No fix has been tried, and the causes come from reading the code.
- **Tests:** Each is expected to fail, and shows one form of its bug. The README's known issues have the ways to avoid them.

| Symptom | Cause | Regression since 353a5cc7 | Test |
|---|---|---|---|
| A retry commits the new files instead of the cached rows | `findFormerLocations` takes a `CREATE TABLE IF NOT EXISTS` without effect for the dropped table's definition | No | `CachedViewTest.retryKeepsTheRowsOfACacheAfterASkippedCreation` |
| `LIMIT` above a sorted subquery and a lateral generator selects other rows than Spark | `FromBinder` discards the order of the left input | No | `CachedViewTest.limitFollowsTheSortBelowALateralGenerator` |
| A cached path misses a write, or is computed again after an unrelated one | `CacheTracker.locationsByTable` ignores `LIKE`, `RENAME` and `SET LOCATION`, and trusts a skipped creation | Only the recomputation | `CachedViewTest.cachedPathSeesAnInsertThroughARenamedTableThatIsDropped` |
| `REFRESH TABLE` of a SQL view keeps the cache of a DataFrame below it | `Session.refreshCaches` covers only the named view and its own cache | Yes | `SparkConnectTest.refreshOfASqlViewRenewsTheCacheBelowIt` |
| A reader does not wait for the writer of a directory at which the run adds a second partition | Not traced; see `needsAlias` and `createSharingLocks` in `NameDefinitions` | No | `HiveMetastoreTest.ordersAPartitionThatItsRunAddsToADefaultDirectory` |
| A retry is refused after `CREATE TABLE IF NOT EXISTS` of an unrelated table | `CacheJobMatcher.definitionsByTarget` counts a creation without effect as a replacement | Yes | `CachedViewTest.retryIgnoresASkippedCreationOfAnUnrelatedTable` |
