# The supervisor used outdated settings

Found by a model that did not write the code (operator-14).

- **Symptom:** Workers restarted without an added disk, and added workers never restarted.
- **Cause:** It read the settings once.
- **Fix:** It reads them in each round, and survives a failed restart.
- **Test:** `LauncherTest.supervisorUsesTheCurrentSettings`
- **Cost:** None.
