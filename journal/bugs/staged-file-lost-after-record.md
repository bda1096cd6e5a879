# A directory stayed incomplete if a staged file was deleted after its commit record

Known from a fault test (K1).

- **Symptom:** The job failed, and so did every reader and writer of the directory until a manual repair. An S3 lifecycle rule that aborts uploads has that effect too.
- **Cause:** A record was never rolled back. [Validation](unappliable-directory-commit.md) covers only the time before the record.
- **Fix:** After its moves, each process that applies the record proposes "published" or not with a second create-if-absent, and follows the first proposal.
  Only then are the replaced files deleted, or else the new ones. A rollback deletes a file only if its record still ends the log after it has seen
  that file, because a client may delete a failed export and repeat it under the same names.
- **Test:** `DirectoryWriteTest#commitThatLosesAStagedFileIsWholeOrAbsent`, `#resumedRollbackSparesTheFilesOfALaterExport`, `S3CommitTest#commitWhoseUploadIsAbortedIsRolledBack`.
- **Cost:** One more small file and two more requests per commit. The record's first line has a token that earlier releases ignore. A pending record of such a release has no decision, and still needs the repair.
