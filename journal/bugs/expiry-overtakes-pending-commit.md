# Expiry deleted the input of a job whose commit was pending

Found by a model that did not write the code (vlake-9).

- **Symptom:** A job copied a table into a slow REST catalog, and later jobs truncated the table and expired its snapshots. After a failover the copy failed, so neither table had the rows.
- **Cause:** `DriverLog.awaitReaders` took a job with a fenced pending commit for finished, but a new driver runs it again.
- **Fix:** Expiry, orphan removal and directory overwrites wait until the job has ended or its commit is applied. Writers wait only for earlier writers, so there is no cycle.
- **Test:** `IcebergCommitTest#expiryKeepsTheInputOfAJobWhoseCommitIsPending`.
- **Cost:** Concurrent overwrites of one directory table commit in their order of submission.
