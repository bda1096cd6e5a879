# Copies stayed on one disk, and no drain ended

Found by a model that did not write the code (uops-4). The fix of [copies on one disk](copies-on-one-disk.md) caused it.

- **Symptom:** After a disk and a worker were added, `under_replicated_file_count` never reached 0 and `cluster drain` never returned. A drain also
  waited while all disks but one were out.
- **Cause:** The leader always asked the worker with the greatest id to move its copy, even if it had no other disk with free space. Only workers with
  files in the default directory kept it as a disk. A move ignored the size of its block.
- **Fix:** The leader prefers a worker that can move its copy, and checks again after moves. A move leaves 64 MB free. All workers of a host use the
  default directory while it holds table files. With one usable disk, a drain does not wait for a second.
- **Test:** `ReplicaPlacementTest.copyMovesOnTheWorkerThatHasASecondDisk`, `workersThatAreAddedWithADiskShareTheDefaultDirectory` and
  `drainEndsWhileOnlyOneDiskWorks`. No test fills a disk.
- **Cost:** A drain still waits while the second disk is full.
