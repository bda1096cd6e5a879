# Overlapping starts lost a pid

Found by a model that did not write the code (operator-15).

- **Symptom:** A node survived `cluster down`.
- **Cause:** Two launchers both found a node stopped, and started it.
- **Fix:** Starts and stops hold a file lock.
- **Test:** `LauncherTest.overlappingStartsRunEachNodeOnce`
- **Cost:** The cluster directory has the file `launcher.lock`.
