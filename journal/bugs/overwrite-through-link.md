# An overwrite deleted files behind a symbolic link

Found by a model that did not write the code (files-5, clients-17).

- **Symptom:** Overwriting a directory with a link to another table emptied that table. A link to a file outside the allowed paths made the commit retry forever.
- **Cause:** Listings and deletions followed links.
- **Fix:** `CommitValidation` refuses to delete through a directory link below the table's root. Deleting a file link checks its directory, not its target. `deleteDirectory` follows no link.
- **Rejected:** Removing the link, as Spark does, would have to precede the moves, but a commit deletes last. A resumed driver could also remove a later link.
- **Test:** `DirectoryTableTest.overwriteDeletesNothingThroughADirectoryLink` and `overwriteOfALinkedRootDeletesALinkToAnOutsideFile`; `DirectoryWriteTest.deletingADirectoryKeepsTheTargetsOfItsLinks`.
- **Cost:** A linked partition cannot be overwritten.
