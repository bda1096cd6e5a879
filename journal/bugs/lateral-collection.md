# Exploding a list of a lateral subquery paired all rows

Found by a model that did not write the code (optimizer-3).

- **Symptom:** 42 rows instead of 10.
- **Cause:** `CollectionSource` passed an aggregation's keys through the projection that hides them. They have the ids of the outer columns,
  so the join condition became a filter on one input.
- **Fix:** A key that a projection drops passes it under a new id.
- **Test:** `SparkCompatibilityTest`, section "A lateral join keeps its condition below order-dependent functions and collections" of
  `spark-jobs.txt`.
- **Cost:** None.
