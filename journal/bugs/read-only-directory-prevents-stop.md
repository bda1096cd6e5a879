# `cluster down` failed on a read-only cluster directory

Found by a model that did not write the code. The lock against [overlapping starts](overlapping-starts.md) caused it.

- **Symptom:** The command exited 1, and every node kept running.
- **Cause:** It had to open the lock file for writing, and to delete each node's pid file.
- **Fix:** A stop continues with a warning if it cannot lock or clean up.
- **Test:** `LauncherTest.nodesStopAlthoughTheClusterDirectoryCannotBeWritten`
- **Cost:** None.
