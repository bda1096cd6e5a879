# A backup reports success, but does not restore its tables

Found on real processes by a model that did not write the code.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| With long partition values, every restore fails with `ChangeBackups needs 9,766,187 compressed bytes` | A part had 64 pages whatever their size, and a restore logs each part as one command | `RecordParts` halves a part until it fits. The writer uses it, and fails if one record is too large. The restorer uses it too, for earlier backups, and logs the resulting count, so no command changes its effect | A restore reads the records once more |
| The location is not mounted on the leader's host, and a restore returns the previous backup | An empty directory counted as a new location, and a worker looked for the leader's files only if it had one to write | Workers on two hosts must see a new file with a random name. A directory that a listed operation has backed up to must have its marker, which covers a single host. Such a refusal counts as a use, or 32 of them would displace the last success | A backup needs a running worker. After deleting a location, the operator creates the empty marker |
| One changed bit in a shared file spoils every later backup | Only `--verify` read such files | That is the default, in the command and in JSON | Each backup reads the whole location, unless it has `--no-verify` |
| A restore on a host in another zone shifts ORC timestamps by 9 hours | The backup lacked `host-time-zone` | The backup has it, and a restore into another zone is refused before it changes anything | One more step for such a restore |

**Rejected.** Adopting the backup's zone: the cluster changes its zone when all coordinators agree on another, so the next restart would undo it.

**Test.** `BackupTest.successfulBackupRestoresDespiteLongPartitionValuesAndADamagedSharedFile`, `BackupLocationTest.backupFailsIfItsLocationLooksUnmounted` and `backupOfManyFilesFailsAtOnceIfAWorkerDoesNotAllowItsLocation`.
