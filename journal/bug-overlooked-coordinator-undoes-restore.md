# A coordinator that a restore overlooked undid it

Found by a model that did not write the code (vops-5).

- **Symptom:** It started together with the restored ones. Its log won, and the restored table files were deleted.
- **Cause:** Logs that have not yet diverged look as if they only lagged.
- **Fix:** Each coordinator records an index that all have committed. If a majority is below it, they were rolled back, and it waits for the operator.
- **Tried:** Waiting whenever a majority lacks an applied entry would also stop a cluster with one old disk and one lagging coordinator.
  The recorded index does not advance while a coordinator is down, so the slip goes unnoticed if one has been down since the backup.
- **Status:** open for that case. It has no test, since the logs look like those of one old disk and one lagging coordinator, whose commits must stay.
- **Test:** `RaftNodeTest.memberThatWasNotRestoredDoesNotUndoTheRestore`
- **Cost:** 8 bytes in `raft/applied-index` and in a status report.
