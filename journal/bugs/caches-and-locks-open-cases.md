# Open cases of row order and locks

Found by a model that did not write the code. Each showed on a real cluster, and not without its trigger.

- **Status:** open. No fix has been tried, and the causes come from reading the code.
- **Tests:** Each is expected to fail, and shows one form of its bug. The README's known issues have the ways to avoid them.

| Symptom | Cause | Regression since 353a5cc7 | Test |
|---|---|---|---|
| `LIMIT` above a sorted subquery and a lateral generator selects other rows than Spark | `FromBinder` discards the order of the left input | No | `CachedViewTest.limitFollowsTheSortBelowALateralGenerator` |
| A reader does not wait for the writer of a directory at which the run adds a second partition | Not traced; see `needsAlias` and `createSharingLocks` in `NameDefinitions` | No | `HiveMetastoreTest.ordersAPartitionThatItsRunAddsToADefaultDirectory` |
