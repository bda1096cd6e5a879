# A join after a UNION lost rows

Found by a model that did not write the code (optimizer-1).

- **Symptom:** A join returned 184,594 of 280,917 rows, and `GROUP BY` repeated groups.
- **Cause:** A union took the distribution of its first branch, in which two columns held the hash key. The reader then omitted its shuffle.
- **Fix:** `FragmentPlanner.createUnion` intersects the distributions of all branches.
- **Test:** `SparkCompatibilityTest`, section "A union is partitioned only by the columns that hold the key in every branch" of
  `spark-jobs.txt`.
- **Cost:** The shuffle that such a query needs.
