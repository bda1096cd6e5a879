# A first start that was stopped at once left a cluster that never started

Found by a model that did not write the code (uops-9).

- **Symptom:** After `cluster up --no-wait` and `cluster down`, each start said that the log was missing.
- **Cause:** The fix of [the interrupted first start](interrupted-first-start.md) wrote `bootstrapped` before the coordinators had created their logs.
- **Fix:** The launcher waits for the logs, and only then writes the marker and starts workers.
- **Test:** `LauncherTest.firstStartThatIsStoppedAtOnceCanBeRepeated`
- **Cost:** On a first start, workers start after their host's coordinators instead of with them.
