# A hung disk blocked `restart-node` and `cluster down`

Found by a model that did not write the code (ucore-4).

- **Symptom:** After a worker was killed, the command never returned, and the worker stayed down.
- **Cause:** The launcher deleted the spill files itself, without a timeout.
- **Fix:** A child process deletes them, and the launcher waits for it for 10 s. A blocked thread would keep the launcher from exiting.
- **Test:** `LauncherTest.hungSpillDirectoryPreventsNoStop`
- **Cost:** One short process for each worker and disk at a stop.
