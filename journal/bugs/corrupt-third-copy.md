# The loss of a third copy left the other two on one disk

Found by a model that did not write the code (uops-6, ucore-5).

- **Symptom:** After the only copy on one disk was quarantined, `under_replicated_file_count` stayed 0, and the loss of the other disk lost the file.
- **Cause:** Two workers still had the file, and a quarantine did not invalidate the last comparison of the disks.
- **Fix:** A quarantine counts among the events after which `DiskSeparation` compares the listings.
- **Test:** `ReplicaPlacementTest.lossOfAThirdCopyLeavesNoPairOnOneDisk`
- **Cost:** On one host with several disks, one more listing after a quarantine.
