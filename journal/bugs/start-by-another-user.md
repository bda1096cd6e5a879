# A node that root restarted was out of the service user's reach

Found by a model that did not write the code (uops-10).

- **Symptom:** The user's `cluster down` left the worker running, and `cluster up` failed.
- **Cause:** The process and its pid file belonged to root.
- **Fix:** Only the owner of `nodes/` starts nodes or changes the settings. Root can still stop them.
- **Test:** `LauncherTest.onlyTheUserOfTheNodesStartsThem`, which needs root
- **Cost:** `sudo willow cluster restart-node` needs `-u USER`.
