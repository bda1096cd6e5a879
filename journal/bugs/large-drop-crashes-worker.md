# Dropping many files crashed a worker at every start

- **Found by:** a model that did not write the code, with 900,000 files on a worker of 256 MB.
- **How it showed:** two minutes after `DROP DATABASE`, the worker ran out of heap, and again after each restart. No file was deleted.
- **Cause:** the leader answers each page of a listing with the garbage in it. The worker queued those requests without a bound, behind the listing on the same thread. The drop itself deleted only about 100 files, because the leader charged a whole manifest against its limit for each partition.
- **Fix:** `DeletionQueue` holds at most one id for each KB of heap, and a listing empties it after each page. The next listing finds what did not fit. `BlockInventory` merges the releases of one manifest.
- **Tests:** `BlockStoreTest.garbageOfAPageIsDeletedDuringItsListing` and `BlockInventoryTest.dropOfManyPartitionsDeletesAllTheirFiles`. Both failed without the fix.
