# A late deletion removed a later export's file

Known by reading (K5).

**Status:** open on S3, for a file that another program uploads again with identical content

- **Symptom:** A driver froze between checking and deleting a replaced local file. An export reused the name, and the resumed driver deleted its file.
  On S3, a delayed `DELETE` did the same to an export with the same bytes.
- **Cause:** A file system has no conditional deletion, and S3's only general condition is the ETag, which depends on the content alone.
- **Fix:** The driver moves a local file into a trash directory of the commit. That directory is deleted before the next commit, so a late move fails.
  On S3, each attempt of an export adds a random id to its names, so Willow uses no key twice.
- **Still open:** A delayed `DELETE` hits a replaced file that another program has uploaded again under the same key with the same bytes.
  The bucket is then in the state that the request was meant for, so no condition can tell the two objects apart.
- **Failed attempt:** Refusing an export to a directory whose log has a rollback (wdir-2) broke the repetition of a failed export, and missed a deleted log.
- **Considered:** A unique value in each footer keeps the names, but protects nothing on a server that ignores `If-Match` on `DELETE`.
- **Test:** `DirectoryWriteTest#resumedDeletionSparesAnExportedFileOfTheSameName`; in `S3CommitTest`, `repeatedDeletionSparesAnIdenticalExport` and
  `repeatedDeletionOfARollbackSparesTheNextExport`. `repeatedDeletionSparesAFileThatAnotherProgramUploadsAgain` is expected to fail.
- **Cost:** One more rename for each replaced local file. A reader of an export on S3 must list its directory.
