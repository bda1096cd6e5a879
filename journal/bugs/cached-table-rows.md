# A cached table had different rows in each statement

Found by a model that did not write the code (execution-6).

- **Symptom:** Two statements got no common row from one `CACHE TABLE`.
- **Cause:** Ties followed the columns that each statement reads, and the check for `uuid()` did not see stored views.
- **Fix:** A cached query breaks ties by all its columns. The random values of a stored view below it have [one seed](cached-clock.md).
- **Test:** `RepeatedEvaluationTest.cachedTableHasTheSameRowsInEachStatement`,
  `CachedViewTest.cachedStoredViewKeepsItsUuids`.
- **Superseded:** `CACHE TABLE` now [stores its rows](../cache-table.md), so it needs neither.
