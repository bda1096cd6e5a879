# An overwrite inside a backup location deleted its files

Found by reading, by a model that did not write the code.

- **Symptom:** `INSERT OVERWRITE` of a table or directory at `LOCATION/blocks/0` succeeded, and deleted the table files of all backups there.
- **Cause:** Writers looked for the file `willow-backups` only at and beneath their target, and the overwrite of a table not at all.
- **Fix:** `BackupLocations` checks the directory of each replaced file, and of each orphan. Only a directory whose resolved name fits the layout of a backup costs a request for the marker above it.
- **Rejected:** The locations in the state also include the mistyped ones, which would stay unwritable, and lack those of other clusters. A request for each ancestor would slow every commit on S3.
- **Test:** `BackupLocationTest.jobsDeleteNoBackupAboveTheirTarget`.
- **Cost:** One resolution of links for each replaced directory.
