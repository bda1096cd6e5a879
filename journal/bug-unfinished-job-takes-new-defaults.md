# Unfinished jobs take the cluster's new SQL defaults

Found by a model that did not write the code (aops-8).

- **Status:** open
- **Symptom:** After `cluster up --set spark.sql.session.timeZone=...` during a run, one script used two time zones.
- **Cause:** `SnapshotContext.getParameters` reads the defaults when a job is planned. The log does not have them.
- **Attempts:** None. A submission could log them with the run's parameters, which a retry must then not compare.
- **Test:** `ScriptTest.queuedJobKeepsTheClusterDefaultsOfItsSubmission`, expected to fail.
