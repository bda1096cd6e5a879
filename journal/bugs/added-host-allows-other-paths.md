# An added host made jobs on attached tables fail

Found by a model that did not write the code (operator-18).

- **Symptom:** Every job with a task on the new worker failed with "outside the allowed paths".
- **Cause:** The procedure copied no settings, and nothing compared the hosts' allowed paths.
- **Fix:** The coordinators refuse a new worker that lacks one of their paths, and name it. The procedure includes the settings. Members are exempt,
  so that an upgrade or a change of the paths loses no worker.
- **Test:** `LauncherTest.newWorkerThatLacksAnAllowedPathIsRefused`
- **Cost:** Hosts that relied on different working directories need `--allow-path` to join. The `s3.*` settings are not compared.
