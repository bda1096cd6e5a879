# Two scans of one job saw different files

Found by a model that did not write the code (execution-3).

- **Symptom:** `MERGE` inserted duplicate keys while files arrived in its source directory.
- **Cause:** Each scan listed the directories that the sample had not kept.
- **Fix:** `PinnedListing` keeps a hash of each entry. Later listings omit new entries, and replan the job if one is missing.
- **Rejected:** Keeping the entries needs hundreds of MB for a million files. Replanning on any difference never ends while files keep arriving.
- **Test:** `HiveConnectorTest.allScansOfAJobSeeTheSameFiles`.
- **Cost:** 8 bytes of heap per file. A directory above 1,000 entries that the sample has not kept is listed once more.
