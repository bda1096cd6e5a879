# A commit that could not be applied blocked its table forever

Found by a model that did not write the code (files-6, and the case of K1 in which a staged file is lost before the record).

- **Symptom:** A partition name above 255 bytes made the commit, and every reader, retry without end.
- **Cause:** The record was written before anything checked its steps.
- **Fix:** `CommitValidation` first checks the staged files, and moves a hidden file into each changed directory and deletes it.
- **Rejected:** Separate checks of name lengths, devices and permissions would miss bind mounts and S3 policies.
- **Test:** `DirectoryTableTest.partitionThatCannotBePublishedFailsOnlyItsJob`; `DirectoryWriteTest.missingStagedFileFailsTheJobBeforeItsRecordExists`.
- **Cost:** One listing per commit, and on S3 four requests per changed directory. A failed job can leave empty partition directories.
