# collect_list above a lateral join made it a cross join

Found by a model that did not write the code (optimizer-18).

- **Symptom:** Every outer row got the rows of all others.
- **Cause:** `RowOrders` passed order keys through the projection that hides the ids of the outer columns.
- **Fix:** A key that a projection drops passes it under a new id. New ids for the decorrelation domain would have needed a renaming of
  whole subplans, and would not cover the other rewrites that hide ids.
- **Test:** `SparkCompatibilityTest`, section "A lateral join keeps its condition below order-dependent functions and collections" of
  `spark-jobs.txt`.
- **Cost:** None.
