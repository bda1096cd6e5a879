# One hung block device silences a worker

Found by a model that did not write the code (wdisk-3).

- **Status:** open.
- **Symptom:** Under load, 256 MB workers with two disks became `down` until the device answered, in three of four runs. No row was wrong.
- **Cause:** At the limit of a version 1 cgroup, `madvise` waits for a page's writeback while it holds the process's mmap lock.
- **Tried:** With direct I/O for the disk probe, it showed in two of four runs. With direct I/O for block trailers too, which needs another block format, it
  showed in five of eight. Neither change was kept. The remaining suspect is the file system's metadata, which no flag keeps out of the cache.
- **Test:** `DataDiskTest.probeLeavesNoPageInTheCache` is expected to fail. It shows only that the worker has such pages; the stall needs root, a loop device and a race.
