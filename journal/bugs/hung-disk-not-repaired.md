# The files of a hung disk were never repaired

Found by a model that did not write the code (history-7).

- **Symptom:** The disk was reported as failed, but no file counted as under-replicated.
- **Cause:** A hung deletion blocked the one thread that lists all disks, and the earlier inventory stayed confirmed.
- **Fix:** Each disk has its own threads for writes and maintenance. A listing omits a disk once it has failed, and each disk fault invalidates the
  confirmed inventory.
- **Test:** `BlockStoreTest.listingEndsWhenADiskFailsDuringAHungDeletion`
- **Cost:** More threads while several disks are busy.
