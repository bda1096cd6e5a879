# Unfinished jobs took the cluster's new SQL defaults

Found by a model that did not write the code (aops-8).

- **Symptom:** After `cluster up --set spark.sql.session.timeZone=...` during a run, one script used two time zones.
- **Cause:** `SnapshotContext.getParameters` read the defaults when a job was planned. The log did not have them.
- **Fix:** A submission logs them among the run's parameters, so the format is unchanged. They are no part of the request's fingerprint, and a finished run
  drops them, so a repeated request and a retry are accepted as before.
- **Limit:** A retry takes the current defaults. So do the jobs of earlier releases, which logged none. Scripts that are sent to `/queries` needed
  [another fix](script-mixes-defaults.md).
- **Test:** `ScriptTest.queuedJobKeepsTheClusterDefaultsOfItsSubmission` and `changedClusterDefaultsRefuseNoRepeatedRequestOrRetry`.
- **Cost:** The defaults, and about 25 bytes, in the log entry of each run that writes.
