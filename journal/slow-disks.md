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

## Results

New seeds, three alternating nights after one of learning, outputs checked, one machine per workload. The memory is about a quarter of the ample
run's peak without its page cache. `equal-share` has 5 slots. `35ed558` is `elastic` at that commit.

| Seconds (spilled GB) | Nightly, scale 0.5, 430 MB | Telemetry, scale 1, 620 MB | Large jobs, 40 million rows, 580 MB |
|---|---|---|---|
| Ample memory | 24.2, 22.5, 25.1 | 15.6, 14.0, 13.2 | 16.2, 12.3, 13.0 |
| `elastic` | 32.9, 37.3, 42.3 (0.7) | 23.0, 20.9, 22.6 (0.5) | 20.1, 19.9, 18.2 (0.5) |
| `peak` | 61.0, 64.7, 66.2 (4.1) | 38.8, 38.3, 37.9 (2.3) | 40.6, 37.6, 39.4 (2.6) |
| `equal-share` | 71.0, 62.0, 66.9 (5.4) | 34.6, 34.3, 32.9 (2.0) | 40.6, 43.8, 41.0 (3.2) |
| `35ed558` | See below (6.4) | 65.7, 56.7, 62.5 (6.2) | 57.4, 60.3, 61.2 (5.8) |
| `elastic` over ample, medians | 1.54 | 1.61 | 1.53 |

Each mechanism by itself (`scheduler.packing`), on the nightly workload and another machine, outputs not checked. That machine was a third faster during the first four runs.

| Mechanisms | Seconds | Idle core-seconds | Spilled, GB |
|---|---|---|---|
| `35ed558` | 81.7, 79.9, 80.6 | 343, 362, 424 | 6.4, 6.5, 6.6 |
| None, so only compression and the workers' rules | 49.3, 60.1, 51.6 | 227, 189, 174 | 2.4, 2.6, 2.2 |
| `free` | 40.2, 54.0, 48.0 | 151, 145, 123 | 2.0, 2.2, 1.9 |
| `size` | 42.5, 50.9, 46.2 | 170, 118, 106 | 2.1, 2.0, 1.9 |
| `admit` | 49.3, 50.1, 46.6 | 168, 138, 143 | 2.1, 1.9, 1.8 |
| `free,passes` | 50.0, 57.1, 46.1 | 137, 174, 148 | 2.0, 2.4, 2.0 |
| All | 27.6, 41.1, 39.4 | 56, 42, 58 | 0.7, 0.7, 0.8 |

Each saves about a fifth of the spills, and `passes` adds nothing to `free` here. On the large jobs it saves a third of the spills but only 1% of the time (23.3, 20.9, 19.1 s
against 23.5, 21.1, 19.3), so it is a candidate for removal. In 2 of 30 runs with `passes`, 6 tasks were repeated without any fault; the cause was not found.

**The target of 1.3 is missed.** On the nightly workload the rest is about 50 idle core-seconds, where a hot window or one job's output exceeds the
pools; 16 CPU seconds of symbol tables; 12 of smaller tasks, at 10 to 20 ms each; and 3 of page faults.

On fast disks `elastic` has the lowest median except on the large jobs, where it equals `equal-share` within the noise. Only the first row was checked.

| Seconds | `elastic` | `peak` | `equal-share` |
|---|---|---|---|
| Nightly, 430 MB | 36.0, 30.8, 27.9 | 37.7, 35.0, 33.8 | 37.6, 31.2, 33.1 |
| Nightly, 256 MB | 47.3, 47.9 | 59.8, 58.2 | 49.6, 50.0 |
| Telemetry, 256 MB | 19.9, 19.9, 23.2 | 24.0, 21.2, 23.3 | 23.2, 25.6, 22.2 |
| Large jobs, 256 MB | 18.4, 18.8, 15.8 | 24.6, 26.6, 27.5 | 19.7, 17.0, 17.3 |

There the mechanisms beyond `free` gain nothing measurable: with and without them, nightly took 34.8, 36.1 s and 37.6, 34.5 s at 256 MB, and 27.8, 25.1 s and 27.6, 22.9 s
at 512 MB. Cold clusters of 256 MB were 2 to 10% faster without them.

## Half the memory

Nightly at scale 0.35, one worker of 8 cores with a fast disk, outputs checked.

| Policy | Memory, MB | Seconds |
|---|---|---|
| `peak` | 8192 | 17.1, 15.5, 17.0 |
| | **2048**, the least within 10% | 16.2, 17.3, 20.0 |
| | 1536 | 17.7, 20.7, 20.7 |
| | 1024 | 20.1, 21.7, 21.3 |
| `elastic` | **1024** | 16.9, 19.9, 19.6 |
| | 768 | 18.3, 20.5, 20.8 |

That is 1.04, 1.15 and 0.98 times the makespan of `peak`; an earlier series had 0.85, 1.02 and 1.30. Both idle 9 to 12 core-seconds, so the difference is the CPU
time of spilling 2.3 GB. With the input on S3 at 50 ms, 6 cores were 91.4, 91.4 and 89.8% busy, with 2.2 admitted tasks per core (`memory.s3_overlap`, 2 GB).
