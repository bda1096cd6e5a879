# One hung block device silences a worker

Found by a model that did not write the code (wdisk-3).

- **Status:** open. No fix was tried, and there is no test, which would need root and a loop device.
- **Symptom:** Under load, 256 MB workers with two disks became `down` until the device answered, in three of three runs. No row was wrong.
- **Cause:** At the limit of a version 1 cgroup, `madvise` waits for a page's writeback while it holds the process's mmap lock. Which file has that page is unknown.
- **Left to try:** Direct I/O for the disk probe and the other buffered writes.
