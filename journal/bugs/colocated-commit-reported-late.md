# Files on one disk counted as replicated just after their commit

Found by CI.

- **Symptom:** With one of two disks out, `under_replicated_file_count` was 0 after a commit whose copies all shared a disk.
- **Cause:** Only the receiver's next heartbeat invalidated the last comparison of the disks.
- **Fix:** While a worker lacks a second disk with free space, each commit of files invalidates it too.
- **Test:** `ReplicaPlacementTest.copyMovesOnTheWorkerThatHasASecondDisk`, which failed when the status came before the heartbeat
- **Cost:** In that state, a listing after each commit, during which every file counts as under-replicated.
