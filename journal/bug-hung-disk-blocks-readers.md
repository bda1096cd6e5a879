# A task that reads from or spills to a hung disk waits for it

Found by reading, during the fix for [writers](bug-hung-disk-blocks-writers.md).

- **Status:** open
- **Symptom:** The disk is taken out of use, but a task with a read in progress there keeps its slot until the disk answers or the worker restarts. By
  reading, so does one that waits for a page on its way to or from the spill file.
- **Cause:** A system call cannot be interrupted, and these calls own a page of the pool.
- **Attempts:** None in code. Abandoning the call, as for writes, lets a late read overwrite a page that has another owner. A fix needs a copy of
  every read, or a way to retire a page of the pool.
- **Test:** `BlockStoreTest.readStopsWaitingForAHungDiskOnceItIsOutOfUse`, expected to fail
