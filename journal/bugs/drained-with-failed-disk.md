# A drained worker had the only copies on a failed disk

Found by a model that did not write the code (ystore-6).

**Status:** open for a drain that waits for a mere query of a dropped table. The catalog counts the references to a file, but not whether their jobs store anything.

- **Symptom:** While the only disk was frozen or read-only, a drain ended at once. Removing the workers then lost tables.
- **Cause:** A listing omits a disk that is out of use, so the catalog named no copy on the worker.
- **Fix:** While a file has fewer copies than a commit needs, only a worker that has listed all its disks is drained. The return of a disk
  needs a new listing, and a coordinator without a leader reports no worker as drained.
- **Tried:** The reader of a dropped table and the drain waited for each other (wcore-1). Ignoring its files [broke its snapshot](drain-ignores-snapshots.md), so the drain prints the remedy instead.
- **Test:** `DiskFaultTest.drainOfAFailedDiskEndsOnceItsTableIsDroppedAndItsReaderCancelled`, `DiskFaultTest.workerIsNotDrainedWhileAFailedDiskHoldsTheOnlyCopies`;
  `drainOfAFailedDiskDoesNotWaitForAQueryOfADroppedTable` is expected to fail.
- **Cost:** A file that is lost for good blocks the drain of a worker with a failed disk, until its table is dropped and its readers are cancelled.
