# A late deletion removed a later export's file

Known by reading (K5).

**Status:** open on S3, for a file with identical content

- **Symptom:** A driver froze between checking and deleting a replaced local file. An export reused the name, and the resumed driver deleted its file.
- **Cause:** A file system has no conditional deletion.
- **Fix:** The driver moves the file into a trash directory of the commit. That directory is deleted before the next commit, so a late move fails.
- **Still open:** S3's only general condition is the ETag. A delayed `DELETE` therefore hits a later export with the same name and bytes, if someone has
  emptied the overwritten directory meanwhile. Unique names would prevent that, but exports promise `part-00000.parquet`; a unique value in each footer was not tried.
- **Failed attempt:** A rollback's deletion could hit the repeated export (wdir-2; `S3CommitTest#directoryOfARolledBackExportIsNotReused`). That export is now refused, unless `.willow` was deleted.
- **Test:** `DirectoryWriteTest#resumedDeletionSparesAnExportedFileOfTheSameName`; `S3CommitTest#repeatedDeletionSparesAnIdenticalExport` is expected to fail.
- **Cost:** One more rename for each replaced local file.
