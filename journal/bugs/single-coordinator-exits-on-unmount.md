# A single coordinator exited when its failed disk was unmounted

Found by a model that did not write the code.

- **Symptom:** "The Raft server has stopped", instead of resuming with the repaired disk.
- **Cause:** The write probe passed on the empty mount point, so five failed attempts to reopen the log counted as having another cause.
- **Fix:** A single coordinator waits while its directory is missing, and says so.
- **Test:** `RaftNodeTest.singleMemberWaitsForItsUnmountedDisk`
- **Cost:** None.
