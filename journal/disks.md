# Several disks, and losing one

## Problem

With a worker's data directory erased, every write there failed as an internal error, eight times per task, and the status
showed nothing. A worker could also use only one disk, and no file system with blocks above 4 KB.

## Choices

| Question | Choice | Reason |
|---|---|---|
| An erased directory | Create it again | On two workers a commit needs both, so leaving it out would stall every write. An unmounted disk is told apart by its device number |
| How coordinators learn of lost files | A fault count in the heartbeat, upon which the worker is treated as having been away | Adoption, listing and repair already handle a worker that returns with an old disk. One more check refuses files that were written before the fault |
| Which disk has a block | Look on each | An index would grow with the files. A lookup costs microseconds per disk |
| Whether an error is the disk's | Probe it with a synced write | Error texts differ between file systems. A full disk must not drop out, since it still serves its files |
| Large file system blocks | Buffered I/O | The JDK demands the block size as the alignment for O_DIRECT. Padding 4 KB pages to 128 KB would multiply the spill |

A wrong guess: I expected an erased spill file to lose its pages. The open file keeps working. What broke was the check for free
space, which asked about the deleted path, got 0, and reported a full disk for ever.

## Result

`generate.py bulk_shuffle --scale 0.1` on one worker of 8 cores and 1 GB, which spills 0.82 GB. The data directories share one
device, and `worker.spill.bytes-per-second` limits each to 20 MB/s. Three alternating runs:

| Data directories | Seconds |
|---|---|
| 1 | 84.0, 84.7, 83.7 |
| 4 | 22.6, 22.7, 23.0 |
