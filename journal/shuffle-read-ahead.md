# Reading a spilled shuffle in long pieces

## Problem

`spilled_shuffle --cores 2 --memory-mib-per-core 128 --memory-multiple 5 --partitions 200 --disks 2` shuffles ten times the pool on two simulated disks
of 150 MB/s and 150 seeks per second. It took 94 s against 8.1 s of sequential I/O, in 25,000 reads of 44 KB.

## Options

| Option | Disk passes | Remarks |
|---|---|---|
| Merge spilled runs into longer ones (Riffle) | Two | The second pass alone exceeds the target of 1.5 times the bound |
| Merge outputs in memory when evicting | One | Mixes attempts before the driver has chosen. A run is at most the pool, so segments stay short with 30,000 partitions |
| Merge on the receiving host (Magnet) | One or two | Does nothing for a single worker, and needs the readers' placement in advance |
| **Ordered readers that share read-ahead** | One | The readers together are the merge. A read is the pool divided by the run count, for any partition count |

## Steps

One run each on a busy machine, with the command above and checked output.

| Step | Seconds | Mean read |
|---|---|---|
| Before | 94 | 44 KB |
| Read-ahead windows | 49.9 | 102 KB |
| Runs take what the task can get, and windows follow the square root of their size | 25.7 | 245 KB |
| A write batch keeps to one task's pages; windows end where a seek is due; consumed pages are evicted first | 18.9 | 565 KB |
| A finished run is written before the scan's buffers | 16.8; 17.7 | 659; 679 KB |

**Wrong guess: runs would be as large as a core's share of the pool.** The fair share excludes retained pages, so they had 3.5 MB and there were 325.

With 400 MB per core and 10,000 partitions, 6.7 times the pool, only 208 of 9,174 readers had finished after 60 s. Readers of two partitions counted
as large and started first, all over the runs, and their windows held the whole budget. Now a stage of many waves tolerates more deviation from the mean, and a window
away from the others needs four readers. Merging within a task also stopped, since it read 64 KB at a time. That run then took 43.8 s against a bound of 23.6 s, with reads of 2.35 MB.

## What remains

Both are above the target, at 2.1 and 1.9 times the bound.

- A write batch is 1/128 of the pool, at most 4 MB, and batches alternate between disks. That bounds a read, so a pool of 128 MB spends half of its read time in seeks.
- With many partitions and little staging memory, a chunk has about ten rows, and its headers added 15% to the bytes.
- A shuffle of far more than ten times a small pool has too many runs for useful windows, and would need a merge pass.

## The scan's share, and stripes

`spilled_shuffle --cores 2 --memory-mib-per-core 256 --memory-multiple 6.5 --partitions 7000 --disks 2` shuffles 9.6 times the pool, and its bound is 20.8 s.
Each input row group has 16 pages of 8 MB, so the scan took most of a task's memory, and one of the two map tasks was paused throughout. Single checked runs on a busy machine:

| Scan | Writes | Seconds | Mean read |
|---|---|---|---|
| Whole pages | Batches alternate between disks | 39.8 | 1.1 MB |
| Whole pages | Each disk takes a stripe of 16 batches | 41.7; cancelled after 470 | 1.1 MB; 8 KB |
| **Streams pages if the row group exceeds half its fair share** | **Batches alternate** | 35.3 | 1.4 MB |
| The same | Stripes | 35.2; 39.3 | 1.8; 2.2 MB |

That is 1.7 times the bound, so the target of 1.5 is still missed.

- The cancelled run wrote 5.3 GB instead of 3.2, and needed 1,000 reads per reducer. No task had been paused, so presumably two scans left their writers only tiny runs. It did not recur, and the cause is not confirmed.
- The scan's rule applies only with slow seeks. Applied always, it raised the decompression of 18 nightly jobs on a 256 MB worker from 7.4 to 11.3 CPU seconds.
- **Wrong guess: the size of a write batch limits the time.** With 400 partitions on four disks, stripes raised the mean read from 2.8 to 6.1 MB, and the time from 15.4 to 16.4 s. They were dropped.

## 30,000 partitions

`spilled_shuffle` with its defaults shuffles 21.5 GB, 12 times the pool, on two disks, and its bound is 131 s. The median partition has 0.7 MB, and each of about 9,600 reducers reads three,
since the heap limits the number of task outputs. The disks' files were in tmpfs behind the throttle, on a busy machine. Each entry is one run with its own seed, and every finished one had the right output.

| Build, each including the previous | Time over the bound | Mean read, MB |
|---|---|---|
| Before | 1.48 | 2.1 |
| The reducers' small outputs are not written just to make room for read-ahead. They had cost 1,200 seeks, or 8 s | 1.31 | 3.1 |
| Resident pages are copied without a pin | 1.61, 1.62, cancelled at 2.52 | 1.5, 1.4, 0.4 |
| A writer whose chunks get no memory ends the run with all its groups, instead of one run of under 1 MB for each | 1.45, 1.83 | 2.3, 0.9 |
| Pages with a disk copy are pinned again, since only a pin takes a page out of the read-ahead budget | 1.52, 1.74 | 2.0, 1.3 |

**The target of 1.5 is missed** in the last row, and that of 1 MB is met. The spread within a row is as large as the differences, so the last two changes have no established gain,
and the first two rows may have been lucky. The time follows the written bytes, from 20.5 GB at 1.31 to 21.3 GB at 2.52, which grow with the number of runs and short chunks. In two traced runs
the short runs came from the first seconds: nothing has spilled, so the disks count as fast, scans hold whole pages, and 24 tasks are admitted to 8 cores.
Knowing the disks' speed before the first write is the next thing to try.
