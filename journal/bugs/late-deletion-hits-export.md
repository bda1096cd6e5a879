# A late deletion removed a later export's file

Known by reading (K5).

**Status:** fixed; two limits of S3 are in docs/files.md

- **Symptom:** A driver froze between checking and deleting a replaced local file. An export reused the name, and the resumed driver deleted its file.
  On S3, a delayed `DELETE` did the same to an export with the same bytes.
- **Cause:** A file system has no conditional deletion, and S3's only general condition is the ETag, which depends on the content alone.
- **Fix:** The driver moves a local file into a trash directory of the commit. That directory is deleted before the next commit, so a late move fails.
  On S3, each attempt of an export adds a random id to its names, so Willow uses no key twice.
- **Second symptom:** A delayed `DELETE` hit a replaced file that another program had uploaded again under the same key with the same bytes.
  On a server that ignores `If-Match` on `DELETE`, as MinIO is reported to, it hit any later file of that key, and so did a frozen driver that resumed an old record.
- **Second fix:** No condition can tell the two objects apart, but time can. `ExpiringDeletions` checks the ETag with `HEAD`, and presigns the `DELETE` for 5 s from the
  `Date` of that reply, so the client's clock does not matter and a freeze after the check expires the request too. The job ends only after the expiry if a request had no reply,
  if a replaced name has no UUID, or if it recovered another driver's commit.
- **No possible fix:** A server that stalls after it has checked the signature; S3 has no way to cancel such a request.
- **Left as a limit:** A copy of an answered request, together with a restore of a UUID name, within 6 s of the deletion. Waiting in every overwrite would add 6 s to each, with the table's queries blocked.
  Waiting whenever a process applies another's record would add them to concurrent writers of different partitions.
- **Rejected:** Deleting by `versionId` needs a versioned bucket, and uncovers the previous version. An empty object from an abortable upload is fenced, but other engines fail on empty Parquet files.
  Refusing servers that ignore `If-Match` would end all overwrites on them.
- **Failed attempt:** Refusing an export to a directory whose log has a rollback (wdir-2) broke the repetition of a failed export, and missed a deleted log.
- **Considered:** A unique value in each footer keeps the names, but protects nothing on a server that ignores `If-Match` on `DELETE`.
- **Test:** `DirectoryWriteTest#resumedDeletionSparesAnExportedFileOfTheSameName`; in `S3CommitTest`, `repeatedDeletionSparesAnIdenticalExport` and
  `repeatedDeletionOfARollbackSparesTheNextExport`. For the second fix, `repeatedDeletionSparesAFileThatAnotherProgramUploadsAgain`,
  `delayedDeletionSparesAFileThatAnotherProgramUploads` and `deletionSparesAnotherVersion`, on a mock that ignores `If-Match`. MinIO itself was not run.
- **Cost:** One more rename for each replaced local file. A reader of an export on S3 must list its directory. One `HEAD` for each replaced object.
