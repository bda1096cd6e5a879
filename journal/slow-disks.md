# Packing for slow disks

[Job packing](job-packing.md) left the nightly workload at 1.6 times its ample time, with spills limited to 20 MB/s per core. It
had not been tried on the other workloads. Telemetry took 2.9 times as long, and was only 1.14 times as fast as `peak`.

## Method

2 workers x 4 cores on virtual machines of 8 cores. Each variant has its own cluster and learns on one night; then the variants alternate.
One machine's speed changes by up to 2x within minutes, and a loop timed beside the runs explained only part of that. So decisions rest on spilled bytes and
on the idle core-seconds that the kernel reports. A temporary trace logged each job's claim and each worker's pinned, unpinned and written
bytes four times a second. These runs did not check outputs; the final ones did.

## What the traces showed

| Observation | Cause |
|---|---|
| Workers wrote when 285 of 420 MB were in use | The allocator kept up to a third of the pool free for large spans, at the cost of evictions |
| 15 of 16 slots were admitted and pinned 170 MB, with no task running | Each task that waited for the disk freed a core for another, whose state caused more writes |
| A job waited for a whole predecessor, or started beside it and spilled | Admission was per job, and the claim ignored sibling stages and hot tasks |
| A hot window pinned 313 MB, lost some to its neighbors, and spilled for 6 s | It started first, beside the stage's whole input, and admission counted it as two shares |
| Symbol tables were 24 of telemetry's 33 extra CPU seconds | 16 ns per symbol, and a hexadecimal ID has 17 symbols |
| A large stage started uncompressed, and small ones after a spill compressed | Workers guessed from their pool |

## Changes

Telemetry at scale 1, unless stated. Compare within a row only.

| Change | Without: spilled GB; idle core-seconds | With | Kept |
|---|---|---|---|
| Admission per task, like the banker's algorithm, and readers sized for a fixed part of the pool | Nightly: 1.39, 1.97; 67, 76 | 1.82; 110 | Yes, see below |
| No free ranges for large spans on slow disks | 2.65, 2.05; 144, 98 | 1.94, 2.24; 123, 94 | Yes |
| The newest output is evicted first | 2.16, 2.18; 113, 113 | 1.94, 2.24; 123, 94 | Yes |
| Tasks beyond one per core may not displace output (different machines) | 2.00, 1.83; 89, 105 | 1.02, 0.65; 68, 29 | Yes |
| | Nightly: 1.47, 1.28; 84, 102 | 0.80, 0.86; 70, 62 | |
| 45% of the pools for output instead of 60% | 2.00, 1.83; 89, 105 | 0.95, 1.78; 36, 113 | 50% |
| 40% instead of 50% | 0.52, 0.58, 0.46; 40, 40, 30 | 0.54, 0.65, 0.46; 45, 51, 43 | No |
| Writing ahead: three times the watermark | 2.00, 1.83; 89, 105 | 2.79, 2.34; 137, 119 | No |
| | Nightly, four times: 0.74, 0.83; 54, 69 | 1.43, 1.27; 63, 63 | |
| 6 slots per worker instead of 16 | 1.02, 0.65; 68, 29 | 0.86, 0.93; 38, 52 | No |
| Jobs with much CPU time and little output rank last, to fill idle cores | 0.52, 0.58, 0.46; 40, 40, 30 | 0.43, 0.61, 0.61; 26, 43, 40 | No |
| | Nightly: 0.72, 0.57; 65, 61 | 0.49, 0.46; 54, 57 | |
| A hot reader starts last | 0.81, 0.63, 0.64; 64, 49, 44 | 0.44, 0.60, 0.63; 28, 48, 39 | Yes |
| | Nightly: 0.72, 0.57; 65, 61 | 0.40, 0.52; 31, 61 | |
| Also its state counts twice in the claim | 0.44, 0.60, 0.63; 28, 48, 39 | 0.31, 0.40, 0.57; 29, 36, 45 | No: it has no meaning for more workers |
| A task that may just fit runs alone | 0.66, 0.45, 0.57; 52, 35, 37 | 0.57, 0.64, 0.50, 0.34; 49, 51, 43, 33 | Yes |
| | Nightly: 0.38; 53 | 0.35; 45 | |
| Scans plan their passes for 70% of the pools instead of 50% | Large jobs, seconds: 22.9, 20.7, 21.0, with 141 of CPU time | 21.2, 21.9, 21.5, with 125 | Yes |
| Broadcast tables of up to an eighth of a small pool | Nightly: 0.84, 0.84; 65, 73 | 0.65, 0.84; 41, 68 | Yes: 4 to 7% less CPU time |
| Readers 25% larger | Nightly, seconds: 37.8, 38.9, 43.7 | 38.1, 37.7, 37.5, with 700 fewer tasks | In part |
| Symbol tables for every stage instead of those that the driver chooses | 0.52, 0.58, 0.46; 40, 40, 30 | 0.57, 0.51, 0.60; 42, 37, 43 | No |

Admission per task was at first no better on the nightly workload, because it trusted a budget that the first two observations took
away. On telemetry that build spilled 1.36 GB against 2.69, but with 600 MB instead of 512.

**Wrong guess, twice: the eviction order.** The earlier entry said that any order writes the same bytes. That holds for one job. With a
lasting small excess, LRU writes every page, and `EvictionOrderTest` shows it. I expected much from the fix, and measured nothing: the excess
came in bursts.

**Wrong guess: the idle disk could write ahead.** Most of those pages were consumed before they were evicted, and their writes delayed reads.

**Two regressions on fast disks.** Waiting for memory left cores idle where spilling would have been cheaper, so jobs there now wait only while
the cores have other tasks. And one slow write made a fast disk count as slow, which shrank the readers; the measurement now ignores outliers.

The coordinator's simulation found a livelock: a copy of an output lacks the partitions that its source had freed, and each failed read promoted
another such copy. An attempt is now promoted once, and then recomputed.

Splitting a hot window instead was not tried: [it costs 2.5 times the CPU](window-splitting.md).

## Symbol tables

Nanoseconds per string in a throwaway benchmark on a busy machine.

| Encoder | 32 hexadecimal digits | URL | API path |
|---|---|---|---|
| Before | 273 | 89 | 62 |
| No branches | 356 | 104 | 74 |
| A direct table of pairs, 128 KB | 169 | 79 | 51 |
| 64 strings in turns | 294 | 101 | 69 |
| **Pairs only, at a fixed stride** | 72, for 17.1 bytes instead of 16.8 | Does not compress | Does not compress |

The builder now makes both tables, and takes the one of pairs if it is within 15%.
