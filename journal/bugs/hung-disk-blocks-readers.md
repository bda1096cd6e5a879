# A task that reads from or spills to a hung disk waits for it

Found by reading, during the fix for [writers](hung-disk-blocks-writers.md).

- **Symptom:** The disk is taken out of use, but a task with a read in progress there keeps its slot until the disk answers or the worker restarts. By
  reading, so does one that waits for a page on its way to or from the spill file.
- **Cause:** A system call cannot be interrupted, and these calls own a page of the pool.
- **Fix:** Simply abandoning the call would let a late read overwrite a page that has another owner.
  - A block is read on a thread of its disk, through a private buffer. The caller moves to another replica once the disk is out of use.
  - Spill I/O that has taken 2 s on such a disk is abandoned. Pages of a write become dirty again. A page of a read counts as lost, and its
    memory stays allocated until the call returns.
  - The spill store also started a thread each second to check the file's size, without limit on a hung disk. It now has one at a time.
  - The launcher first reads each `--data-dir` in a child process, and leaves a disk that takes 10 s to the worker's own checks.
- **Test:** `BlockStoreTest.readStopsWaitingForAHungDiskOnceItIsOutOfUse`; `PageSpillTest.allocationStopsWaitingForAHungDiskAndLosesNothing`,
  `pinStopsWaitingForAHungDiskWhoseLateReadOverwritesNoOtherPage`; `LauncherTest.hungReadOfOneDiskPreventsNoStart`
- **Cost:** One more copy and change of thread for each read of a stored file. The pool is smaller by the hung reads until the disk answers.
