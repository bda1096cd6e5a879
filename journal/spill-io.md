# Spilled shuffle output: write it once, read only what is needed

Unless stated, figures are for the nightly workload at scale 0.5 on 2 workers x 4 cores with a 98 MB pool,
on one 8-core VM, one run each. Identical runs differ by up to 10% in time, but by about 3% in bytes.
[small-pools.md](small-pools.md) continues with how tasks divide the pool.

## Problem

At scale 1 on 16 cores, 98 MB pools took 82.9 s against 37.4 s, and 944 CPU seconds against 524. They wrote
47 GB and read 56 GB. A map task wrote small runs, read them back and merged them, so that a reducer would not
load a 64 KB page for 8 KB.

| Additional CPU | Seconds |
|---|---|
| Thread wakeups and task switches | 108 |
| Spill I/O, copies and checksums | 85 |
| Shuffle writer: cache misses in its 16 MB buffer, and the merge | 63 |
| Pool bookkeeping | 19 |

## Roofline

Random O_DIRECT reads by 8 threads of a small C program, on the VM. It writes 1.8 GB/s.

| Read size | `pread`: GB/s | CPU per read | Linux AIO, 8 per call: GB/s | CPU per read |
|---|---|---|---|---|
| 8 KB | 0.26 | 49 us | 0.58 | 21 us |
| 32 KB | 0.92 | 53 us | 1.27 | 25 us |
| 256 KB | 2.23 | 76 us | 2.00 | 38 us |

So the disk takes about 10 us per request plus 0.5 ns per byte. I had started with the CPU profile, but 103 GB
alone keep this disk busy for about a minute. A merge pass costs 1.1 ns per byte, and pays only for segments
below about 10 KB. Writing 16 GB once and reading it in 32 KB pieces would take 23 s, less than the ample run.

## Changes

| Step | Makespan | Spilled | Read | Context switches |
|---|---|---|---|---|
| Ample memory | 41.0 s | 0 | 0 | 0.3 million |
| Before | 86.6 s, with 29 s of CPU steal | 20.6 GB | 28.3 GB | 3.1 million |
| Runs accumulate as encoded blocks; gather pages; AIO; wakeups outside the pool's lock | 56.7 s | 13.5 GB | 14.8 GB | 1.1 million |
| Bit packing, timestamps divided by 1,000, and codes for short strings | 55.3 s | 12.2 GB | 13.3 GB | 1.1 million |
| The stage dictionary grows 8 times as fast | 57.6 s | 11.7 GB | 13.0 GB | 1.1 million |

The four parts of the first step were timed only together. The bytes are due to the first two, and the table
above gives AIO by itself. The encodings save bytes but no measurable time on this disk. The ample run took 43.0 s
after the first step and 41.9 s after the last: the block buffer adds a copy, about 1% of worker CPU.

A gather page cannot verify its sources' page checksums. Shuffle blocks have their own, so corruption is still
found, but by the reader, which then blames all maps of that source. Query results have none and are read whole.

| Tuning | Result |
|---|---|
| Target segment of 12 KB instead of 32 KB | 492,000 reads instead of 372,000; same time |
| 96 KB (118 MB pool, two runs) | 178,000 reads instead of 195,000; 46.6 and 45.2 s against 52.1 and 46.7 s. Chose 64 KB |
| Row buffer of 2 MB instead of 4 MB | First 51.2 s against 55 s, which did not repeat: 49.2 and 49.1 s against 52.1 and 46.7 s |
| Lookahead of 1 MB instead of 512 KB | 47.8 and 44.3 s against the same. Kept, but within the noise |
| Merge below 1, 3 or 8 KB per partition (45 MB pool) | 70.2, 65.3, 72.1 s; 908,000, 573,000, 353,000 reads. Chose 3 KB |

## Long strings

A compressed page cannot be read in parts, so the pool no longer compresses pages with short segments. That
gave away most of the gain on slow disks for the telemetry workload, whose stack traces shrink 5 times. The writer
now compresses long strings itself. Scale 0.5, 256 MB workers:

| | Spilled | Fast disk, three alternating runs | Disk limited to 150 MiB/s | 8 GB workers |
|---|---|---|---|---|
| Before this entry | 10.3 GB | | 51.9 s | |
| No compression in blocks | 6.1 GB | 22.3, 20.3, 19.2 s | 45.8 s | 15.4, 13.6, 16.1 s |
| LZ4 in blocks | 3.9 GB | 18.3, 17.5, 16.5 s | 28.8 s | 15.0, 14.9, 16.4 s |

It gains nothing without spilling, so it starts when the pool is half full.

## A wrong guess: huge pages

Fragmentation leaves a small pool with 50 of 118 MB in huge pages, and loops that miss the cache were twice as
slow as in the ample run. I blamed the TLB. An experimental allocator that never returned memory kept every huge
page, and took 44.8 and 44.1 s against 47.8 and 43.6 s, with the same CPU time relative to zstd's. So I built no
compaction. The misses come from the row buffer, which grows with the partition count.

## Four times the data, and another wrong guess

Scale 2 on the same two 256 MB workers takes 182 s, about four times as long, and spills 39 GB. A first run read
89 GB. I blamed indexes that had left the heap and now cost a 64 KB page each, and moved them to 4 KB pages: 88 GB.
With the input files in the page cache beforehand, the unchanged code read 48 GB. So the rest was input, which
a capped worker cannot cache, and I dropped the change. That run needs 15 GB of disk with its outputs. An earlier
one with 13 GB free had not finished after 400 s.

## What remains

At scale 1 with pools of a tenth of the peak, workers use 517 CPU seconds against 415.

| Additional CPU | Seconds |
|---|---|
| Spill I/O, copies and checksums for 16 GB | 19 |
| Thread wakeups and task switches | 19 |
| Shuffle writer and reader: three times the partitions | 16 |
| Pool bookkeeping | 8 |
| Smaller output files | 8 |
| Compilation, sockets, sorts that spill, and slower kernels in general | 32 |

The target at a tenth was 1.3 times the ample makespan. The result at scale 1 is on that line: three pairs gave
1.33, 1.17 and 1.32. It is bound by this CPU time, with the cores 90 to 93% busy, and no longer by the disk.

## A full file system

One night at scale 2 on four 256 MB workers had not finished after 400 s. The tests had filled only a spill *budget*.
Here the workers, coordinators and tables shared one file system on an 8-core VM, and the outputs take 9 GB.

| Free at the start | Build | Result |
|---|---|---|
| 18 GB | Before | 177 s, no retries |
| 14 GB | Before | 244 s and 1,155 retries. An idle worker still had a spill file of 829 MB afterwards |
| 11.5 GB | Before | Deadlock after 50 of 60 jobs; nothing ran until we stopped it at 800 s |
| 11.8 GB | After | 59 jobs in about 210 s. The last did not fit the remaining 3.3 GB, waited, and committed once we freed 1.2 GB. All 60 match DuckDB |

The changes were not run apart.

| Cause | Change |
|---|---|
| A write without a replica target never starts. Four jobs waited for one while holding their shuffle output, and since no task failed, none was suspended | Such a wait counts as a full disk. The coordinator's simulation deadlocks without it |
| Only the tail of an idle spill file was truncated, so a suspension freed nothing for tables or other workers | Free ranges become holes once they exceed the usable space. We did not punch them always, because a write to a hole must allocate blocks |
| A suspended job forgot its finished table files, which stay until it ends, and wrote them again | It keeps them. Deleting them instead would let a stale driver delete files that its successor commits |
| Log writes failed, and a Raft segment could have been next | Workers leave 32 MB |

Each worker reports the whole free space of a file system that it shares, so the wait reason overstates it there.

## Reading spilled rows back from spinning disks

An aggregation fills 16 partitions at once, so their pages alternated on the disk, and each page of 64 KB cost a seek. A sort read its unsorted pages backward, one at a time.

| Option | Verdict |
|---|---|
| Partition pages of 1 MB | Not built: a revocation cannot get the grant for them |
| Reordering the dirty queue after every few MB | Not built: it does nothing once the queue is shorter than 16 such groups |
| **Each page names its successor, and a write batch follows those links** | Adapts to the queue's length. The link is in the frame, so an evicted page costs no more heap |

On a disk with slow seeks, readers also prefetch a quarter of the task's fair share, up to 16 MB, in two bursts. Both changes were timed only together, since either
alone leaves the reads short. These are the jobs of `density --cores 4 --memory-mib-per-core 512 --job-groups 1 --skew 10 --seed 101`, one at a time, on one disk of 150 seeks per second.
The two builds ran once, side by side on a busy machine, with checked outputs.

| | Before | After |
|---|---|---|
| An aggregation that spills 1.3 GB | 120 s | 21 s |
| Two sorts that spill 6 GB | 50 and 32 s | 16 and 40 s; the second spilled 30% more |
| Reads; their mean size after fourfold compression | 23,474; 89 KB | 4,794; 468 KB |
