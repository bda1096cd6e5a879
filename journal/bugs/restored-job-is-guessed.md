# A restored job passed its deadline, or was taken for a new one (backup-1, backup-2)

Found by a model that did not write the code.

- **Symptom:** Seconds after a restore, the run's deadline cancelled a held job, which deleted the last copy of its input. In a standby cluster that had started before the backup,
  a resumed job deleted the Iceberg file that the original had committed, or committed to a directory twice.
- **Cause:** Nothing recorded which jobs were restored. `TimeLimits` ignored the question, and `JobContext` compared the submission with the start of the process.
- **Fix:** A restore logs an epoch of its own, which has the next job id. The earlier jobs have no time limits, and count as restored for every connector. The comparison with the process stays, for volume snapshots.
  After a start from a copy, the leader checks no limit until the mark is applied.
- **Rejected:** Exempting only held jobs cancels them at `job resume`.
- **Test:** `TimeLimitsTest`, `RestoreBesideOriginalTest.resumedJobOfAStandbyClusterKeepsTheFilesThatTheOriginalCommitted`.
- **Cost:** A restored job that hangs needs `job cancel`.
