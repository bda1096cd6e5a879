# A filter dropped a partition whose value had another type

Found by a model that did not write the code (files-12).

- **Symptom:** With `store` inferred as an integer, `WHERE store IS NOT NULL` silently omitted the later directory `store=web`.
- **Cause:** `PartitionSelector` pruned such a value like NULL.
- **Fix:** Only an equality or `IN` with constants prunes it. Any other filter reaches the directory, and fails with the error that names it.
- **Test:** `DirectoryTableTest.filterDoesNotDropAPartitionOfAnotherType`.
- **Cost:** A range filter on an inferred table now fails if a directory such as `day=tmp` exists, as it does in Spark.
