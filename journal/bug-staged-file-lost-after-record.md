# A directory stays incomplete if a staged file is deleted after its commit record

Known from a fault test (K1).

**Status:** open

- **Symptom:** The job fails, and so does every reader and writer of the directory, with an error that names the repair.
- **Cause:** A record is never rolled back. [Validation](bug-unappliable-directory-commit.md) covers only the time before the record.
  On S3 it sees an upload's description, not whether a lifecycle rule has aborted the upload.
- **Not tried:** A rollback, which is possible because replaced files are deleted last. It needs a second atomic decision in the log, which every applier checks before it deletes.
- **Test:** `DirectoryWriteTest#directoryStaysUsableIfAStagedFileIsDeletedAfterItsRecord`, expected to fail.
