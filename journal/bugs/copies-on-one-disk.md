# Both copies of a file could be on one disk

Found by a model that did not write the code (history-2, operator-1).

- **Symptom:** With two `--data-dir` disks on one host, erasing one lost about a quarter of the files.
- **Cause:** Each worker drew its disk without regard to the other copy.
- **Fix:** A replica avoids its source's disk. After a change of workers or disks, or a write that had no other disk, `DiskSeparation` compares the
  listings, logs the number of colocated files for the status, and has one copy moved. Dividing the disks among the workers was rejected: one failed
  disk would stop all writes.
- **Test:** `ReplicaPlacementTest.copiesAreOnDifferentDisksAfterACommitAndAfterADrain` and `copiesOnOneDiskAreReportedUntilTheyAreSeparated`
- **Cost:** One more listing after each such event, during which every file counts as under-replicated. Drains wait while files are colocated. Format
  7 has `SaveDiskCheck`.
