# A reader does not wait for the writer behind a linked subdirectory

Found by a model that did not write the code (vcore-5).

- **Status:** open.
- **Symptom:** `published/day=1` links to a table's location. A reader of `published` runs beside that table's writer, and commits the old rows.
- **Cause:** Locks are derived at submission, which resolves only the links in the location's own path. Listings also follow those beneath it.
- **Considered, not built:** A walk at submission lists every partition, even for a job that reads one, and each link would add a lock to each reader's log record.
  Planning finds the links without cost, but by then the job is admitted, and can no longer be skipped or moved behind a writer.
- **Test:** `RunControlTest.readerOfALinkedPartitionDependsOnTheWriterOfItsTarget` is expected to fail.
