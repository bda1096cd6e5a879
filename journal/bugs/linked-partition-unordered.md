# A reader did not wait for the writer behind a linked partition

Found by a model that did not write the code (vcore-5).

- **Status:** fixed
- **Symptom:** `published/day=1` links to a table's location. A reader of `published` ran beside that table's writer, and committed the old rows.
- **Cause:** Locks are derived at submission, which resolved only the links in the location's own path. Listings also follow those beneath it.
- **Fix:** `PartitionLinks` examines the partition directories that a job may use, and the matches of its wildcards. The job also locks the targets of their links.
- **Regression of the fix:** A link to a partition that the reader does not use could close a false cycle (blake-11). Such a move is now optional; see `JobOrderingTest.runOnNestedLocationsKeepsItsValidOrder`.
- **Second fix:** A reader now also examines files and plain subdirectories, at any depth. Above 256 targets the last ones were dropped; now the deepest are replaced by their
  parents until 256 locks cover them all. `LinkListings` caches a directory's links by its modification time, so only the first submission after a change pays for its files.
- **Rejected:** Finding the links during planning, which is free, but by then the job can no longer be skipped or moved.
- **Test:** `RunControlTest.readerOfALinkedPartitionDependsOnTheWriterOfItsTarget` and `PartitionLinksTest`.
- **Cost:** At submission, one `stat` per local directory that the job may use, and one `lstat` per entry of those that are not cached. A merged lock also waits for the other tables beneath it.
  A link that is created after the submission orders nothing.
