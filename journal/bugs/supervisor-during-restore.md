# The supervisor spoiled a restore

Found by a model that did not write the code (vops-1).

- **Symptom:** It recreated the directory that was moved aside, so the backup landed inside it; or it started nodes in a partial copy.
- **Cause:** Each round created the lock file, and a node without a stop marker counted as exited.
- **Fix:** Only a node with a start marker, which `cluster down` removes, is restarted. Other rounds write nothing, and the supervisor outlasts a missing directory.
- **Test:** `LauncherTest.supervisorLeavesADirectoryAloneWhileItIsRestored`
- **Cost:** None.
