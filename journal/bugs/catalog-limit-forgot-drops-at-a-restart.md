# A restart between a drop and a creation made the catalog's limit refuse the tables

Found by a model that did not write the code. It was a regression of [the previous fix](catalog-limit-was-bypassed.md).

- **Symptom:** An upgraded catalog had 2,000 empty tables with `willow.history.versions=100`, in 27 MB of a heap of 256 MB. After `DROP DATABASE staging CASCADE` and a restart, 43 of 300 creations were refused.
- **Cause:** Histories counted with their declared length, which put the catalog far above the limit. The allowance for that was the catalog's size at the last start, which the drop had lowered.
- **Fix:** Only retained versions count, and the remembered size is gone. A dropped table of ordinary size is never refused, however far the catalog is above the limit.
  A restore infers the removed names from the finished jobs, so no format and no command's effect has changed.
- **Tests:** `CatalogLimitTest.droppedTablesAreCreatedAgainAfterAnEpochAndARestore`, `restoreExemptsNoNameWhoseCreationWasRefused` and `onlyExistingVersionsCount`.
- **Rejected:** Any limit on declared histories refuses a night that creates such tables, which 353a5cc7 ran with an empty heap. Applying it only to catalogs below it fails when a drop takes one below it.
- **Cost:** Histories can grow beyond the limit, as in 353a5cc7 (`historiesStayWithinTheLimit`, expected to fail). A catalog whose retained versions exceed the limit gets no new table after a start.
  In such a catalog, a restore forgets a table of a dropped database unless a listed job has written it. A restore decompresses the finished jobs once more, in short steps.

## The estimate of locks

The same review found that the upper bound of `StateScaleTest.estimateOfLocksCoversTheirHeapUntilTheJobsEnd` had gone from 1.3 to 2.5 when the lock queues became arrays.
The estimate has to exceed the arrays, because a job's failure builds indexes of its table's queues and cannot be refused.
For 500 readers of their own partitions of 100 shared directory tables it is 9.4 MB, and the heap is 18.3 MB after a failure on every table.
The test now fails writers of a third of the tables, and requires the estimate within 30% again. Failures on most tables, which skip none of their readers, can still take twice the estimate.
