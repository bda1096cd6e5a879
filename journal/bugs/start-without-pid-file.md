# After an interrupted start, the next one was refused

Found by a model that did not write the code (vops-10). The check for [nodes of a deleted directory](nodes-of-deleted-directory.md) caused it.

- **Symptom:** "nodes of an earlier cluster ... still run", until `cluster down`.
- **Cause:** The pid file is written after its process has started.
- **Fix:** A start adopts a node whose working directory is still that of the cluster.
- **Test:** `LauncherTest.startThatWasInterruptedBeforeAPidFileCanBeRepeated`.
- **Cost:** None.
