# The supervisor undid `cluster down` and `stop-node`

Found by a model that did not write the code (operator-13).

- **Symptom:** Stopped nodes ran again after 5 s.
- **Cause:** It could not tell a stop from a crash.
- **Fix:** A stop leaves `nodes/NODE/stopped`, which the next explicit start removes.
- **Test:** `LauncherTest.supervisorLeavesStoppedNodesDown`
- **Cost:** None.

An upgrade still meets the earlier release's supervisor (vops-8), which no new code can change. The procedure now stops it first.
