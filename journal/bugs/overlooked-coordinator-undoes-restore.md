# A coordinator that a restore overlooked undid it

Found by a model that did not write the code (vops-5).

- **Symptom:** It started together with the restored ones. Its log won, and the restored table files were deleted.
- **Cause:** Logs that have not yet diverged look as if they only lagged.
- **Fix:** A coordinator waits for the operator if a majority was rolled back. A peer counts as rolled back if it is below an index that all had committed,
  or if its directory is [a copy](restored-job-commits-twice.md) and lacks an applied entry.
  Before a worker with a copied disk joins, it moves the files that the catalog has dropped to `blocks-unknown/`.
- **Tried:** The recorded index alone does not advance while a coordinator is down. Waiting whenever a majority lacks an applied entry would also stop
  a cluster with one old disk and one lagging coordinator. For that reason a restored minority still follows the others.
- **Test:** `RaftNodeTest.memberThatWasNotRestoredDoesNotUndoTheRestore`, `memberThatWasNotRestoredWaitsAlthoughAnotherWasDownSinceTheBackup`;
  `RestoreTest.catalogThatWasNotRestoredDeletesNoRestoredFile`
- **Cost:** 8 bytes in `raft/applied-index`, 9 in a status report and 1 in a worker's registration. The garbage on a copied disk stays until an operator deletes it.
