# The Parquet reader

Timings come from a machine under heavy other load and vary up to 2x between runs. "The events file" is one file of the nightly workload: 1.8 million rows, 14 columns, written by DuckDB with zstd and one page per column chunk. Its `url` pages have 5.8 MB.

## Problem

Decoding needs a page and a dictionary of every column at once. That is about 15 MB for the events file and 130 MB for one DuckDB column of 1 KB strings, while a task's minimum should be near 1 MB and the rest revocable. A footer does not even give page sizes.

## Three tiers

A scan's only durable state is its row number, so a refusal or a revocation frees everything and continues one tier down:

1. All columns side by side, with pages up to 16 MB decompressed whole.
2. The same with pages above 2 MB streamed through a 256 KB window. zstd uses libzstd's static API with its context in the pool. No library streams a raw Snappy block, so that decoder is ours.
3. One column at a time into unpinned pages (the spool), from which batches are formed.

Only the third must fit in the minimum: one column's buffers, at most 4.5 MB, estimated from chunk sizes.

**Wrong guess: streaming is free.** The first version streamed every page above 2 MB, expecting the window to stay in L2. `url` took 62 ns per row, against 22 for libzstd alone on whole pages; the profile showed the extra time inside libzstd and its memcpy. Whole pages take 33 ns. So streaming became the second tier. With 8 GB workers it does not appear in the nightly profile.

**Wrong guess: scratch can hold one column.** That would have made the minimum independent of the file. Scratch turned out to be 1 MB on small workers, less than zstd's 2.5 MB of streaming state, so splits carry a minimum and scratch only takes the overflow.

**Wide tables thrashed the spool.** 1,000 columns x 30,000 rows, scanned and rewritten with a 100 MB budget:

| Version | Seconds | Spill written | Spill read |
|---|---|---|---|
| Ranges of 131,072 rows, 32 KB pages | 83 | 0.9 GB | 6.4 GB |
| Ranges of about 12 MB, 8 KB pages (one change) | 42 | 0.5 GB | 1.5 GB |
| For comparison, a 2 GB budget | 5 | 0 | 0 |

On 256 MB workers the import went from 93 s to 27 s, together with a cap on the writer's share of the memory. It is still the slowest case: a 1 MB scratch gives batches of 8 rows, and the spool expands dictionary strings. Spooling as many columns together as fit, with indices instead of strings, is the next step.

## Roofline

libzstd alone needs 68 ns per row of the events file: `url` 22, `event_time` 12, `event_id` and `bytes_sent` 8 each. PLAIN numbers and strings are not copied; vectors point into the page. In three profiles of the nightly workload with 8 GB workers, zstd takes 12.5% of worker CPU, all other decoding 3.1% and file reads 1.5%, so the scan is at 73% of the codec's speed.

## A cache of decompressed pages: removed

Commit 2170f68 keeps decompressed pages as discardable pool pages in a per-worker LRU list; the next commits remove it. Nightly workload, 4 workers x 8 GB, alternating runs:

| Cache per worker | zstd's share of worker CPU | Makespan |
|---|---|---|
| none | 11.5%, 12.7% | 42 s, 51 s |
| 2.5 GB | 10.1%, 12.1% | 48 s, 52 s |

The expected gain was 4% of CPU; it was about 1%, with no gain in makespan. The likely reason is that the events table has 9 GB of pages and a split runs on any worker, so each cache sees all of them. It is worth another trial if placement learns to prefer the worker that read a split before.

## Other decisions

- **Footers are streamed**, one column chunk at a time, skipping unread columns. As Thrift objects, a footer grows with columns x row groups, and a small worker has about 48 MB of heap.
- **Splits are byte ranges**, so the same record serves Parquet and text.
- **Statistics prune only through predicates that cannot fail**, and those run first. Otherwise an error would depend on how an upstream job's rows fell into row groups. A floating-point maximum is ignored, because writers leave NaN out of it.
- **Reads try `preadv2(RWF_NOWAIT)`** before they give up the core. Its gain was not measured by itself.
- **INT96 wraps around like Spark's writer.** `int96_from_spark.parquet` of the Parquet project has the year 290000, according to its description. Willow reads that; DuckDB 1.5.1 reads 226414 BC.
- **A bug that only real files showed:** Spark's `lz4` puts several blocks in one Hadoop frame when a page is large. The first decoder assumed one block per frame.

## The page cache at its best

One worker sees every split, so it bounds what placement by affinity could give. Commit 2170f68 applied to d61f774;
8-core VM, scale 0.5, one worker with 8 cores and 16 GB, an 8 GB cache, alternating runs:

| | Makespan, s | Worker CPU, s | libzstd, s | Kernel, s | Resident, GB |
|---|---|---|---|---|---|
| Nightly | 39.2, 31.4, 31.2 | 247, 210, 207 | 47, 43, 43 | 24, 15, 15 | 2.3 to 2.8 |
| With the cache | 40.9, 39.6, 36.8 | 217, 209, 197 | 16, 16, 14 | 37, 37, 34 | 6.7 to 7.0 |
| Telemetry | 9.8 | 61 | 12 | 5 | 1.9 |
| With the cache | 12.8 | 68 | 7 | 13 | 3.2 |

It removes two thirds of libzstd's time, but touching 4 GB for the first time costs this machine most of that. The
makespans also include stalls on pool growth that were fixed later (see throughput.md), so the CPU column is the
fair one: 0 to 12% less on nightly, 10% more on telemetry. A night's input is normally far larger than memory, so the
cache stays out.

Three builds of libzstd (aircompressor's, zstd-jni 1.6.0's and conda-forge's) decompress the events file within 4% of
each other, at 1.1 ns per byte.
