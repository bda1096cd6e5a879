# A reader did not wait for the writer behind a linked partition

Found by a model that did not write the code (vcore-5).

- **Status:** open for links to files and to plain subdirectories that no wildcard matches.
- **Symptom:** `published/day=1` links to a table's location. A reader of `published` ran beside that table's writer, and committed the old rows.
- **Cause:** Locks are derived at submission, which resolved only the links in the location's own path. Listings also follow those beneath it.
- **Fix:** `PartitionLinks` examines the partition directories that a job may use, and the matches of its wildcards. The job also locks the targets of their links.
- **Regression of the fix:** A link to a partition that the reader does not use could close a false cycle (blake-11). Such a move is now optional; see `JobOrderingTest.runOnNestedLocationsKeepsItsValidOrder`.
- **Not built:** Examining every file would delay each submission by a whole listing. Planning finds all links without cost, but by then the job can no longer be skipped or moved.
- **Test:** `RunControlTest.readerOfALinkedPartitionDependsOnTheWriterOfItsTarget`. `readerOfALinkedFileDependsOnTheWriterOfItsTarget` is expected to fail.
- **Cost:** One `lstat` per local partition directory at submission, for at most 100,000 per level. A location adds at most 256 locks; beyond that, partitions of one table share a lock.
