# Dividing a small pool among tasks and their operators

The setting is that of [spill-io.md](spill-io.md): nightly workload, scale 0.5, 2 workers x 4 cores on an 8-core
VM, one run each unless several are listed.

## Problem

A typical map task has a scan that needs 8 MB, a partial aggregation that takes 16 MB, and a shuffle writer that
takes what it can get. Six such tasks shared 85 MB, first come, first served. A scan that lost decoded one column
at a time through a spool, which also drops its dictionary encoding. A writer that lost wrote runs of three pages
for a thousand partitions, which then needed two merge passes. At scale 1 one stage spilled 5.5 GB for 1.4 GB of output.

## Fair shares

The arbiter cannot know which grant is worth more, but the operators do. The two that can do with less now limit
themselves by `TaskContext.getFairShareBytes`: an aggregation that mostly misses to a quarter of it, and the writer
to what the rest of the task leaves.

| 98 MB pool | Makespan | Spilled | Pauses |
|---|---|---|---|
| Before | 57.6, 55.3 s | 11.7, 12.2 GB | 12, 22 |
| Fair shares, and fewer spare partitions | 54.2 s | 9.4 GB | 0 |
| That, and 5 or 4 tasks instead of 6 unless more are predicted to fit | 50.3 s; 53.6 s | 8.9 GB; 8.4 GB | 0 |
| 4 tasks, and a tenth of the share for the aggregation | 53.9 s | 8.4 GB | 2 |
| 4 tasks, and reducers 1.4 times as large | 50.1 s | 9.1 GB | 0 |

Spooling and merging each fell below 1 CPU second. The last three rows are within the noise, and were not kept.
Limiting the slots to 8, so that fewer jobs have shuffle output alive, spilled only 4% less: one large
stage's output is already ten times the pool. For that reason I did not try other eviction orders.

## Task sizes

Reducers that only probe a join peaked at 3 MB but were sized as if they held their input. Sizing by the held
fraction cut the tasks from 3,110 to 2,640, together with a pool that grew to 118 MB; one stage at scale 1 went
from 145 tasks to 31. Its time was not measured by itself.

Limiting the spare partitions to 128 was a mistake. Scan sizes are encoded sizes, so the largest sort got 20 MB
partitions and spilled 3.3 GB at scale 1. The limit is 512.

## The cliff at 3%

| 45 MB pool | Makespan | Spilled | CPU in scan spools |
|---|---|---|---|
| Before fair shares | 139 s | 76 GB | |
| Fair shares, and 4 or 3 tasks unless more are predicted to fit (another VM) | 139 s; 141 s | 57 GB; 55 GB | 124 s; 135 s |
| Target concurrency 2 (a useful share of 14 MB) | 74.1 s | 9.9 GB | 0.4 s |
| **Target concurrency 3 (12 MB)** | **63.2, 65.3 s** | 14.6, 15.0 GB | 0.5 s |

Limiting admission alone changed nothing. Presumably starved tasks report small peaks, so that more are always
predicted to fit; tasks of older jobs also passed that limit. Lowering the target concurrency itself works,
because the tasks beyond it also pause under pressure. One idle core in four is far cheaper than thrashing.
The useful share is a constant that suits scans of about ten columns. Wider scans still spool in a small pool.

The share is now 10 MB of what shared accounts leave, which again gives three tasks. Admission by marginal
benefit ([packing.md](packing.md)) came in between, and the run now takes 77 to 78 s with 35% idle cores instead
of 24%. Bypassing that rule below one task per core gave 75.4 s and 28%, so I left it.

## Broadcast tables of half the pool

When the planner began to broadcast up to 64 MB, a 160 MB pool spilled 10 GB instead of 7.5 GB in most runs. A
38 MB broadcast becomes a table of about twice that. With a weight of one task per core it could not shrink its
neighbors, was refused, and every task spooled its whole unfiltered input up to three times.

| | 160 MB pool: spilled | 256 MB workers |
|---|---|---|
| Before | 8.7 to 11.4 GB | 12.9 GB (118 MB pool) |
| The target concurrency follows what the table leaves; no second spool without a table | 7.6 GB | 9.0 GB, 46.8 s |
| That, and four times the weight | 7.6, 7.5 GB | 8.0 GB, 44.6 and 42.3 s |

A table above a third of the pool is still joined by every task alone, without a runtime filter: 2.2 GB for one
stage at scale 2. A Bloom filter over the spilled build partitions is the next thing to try.

## No measurable gain

160 MB pool, three alternating runs, as worker CPU divided by the CPU in zstd.

| Change | Without | With | |
|---|---|---|---|
| Freed 64 KB pages are reused without a tree search | 6.24, 5.97, 5.87 | 6.03, 6.01, 5.94 | Kept: large pools did it already |
| 128 KB pages | 6.03, 6.01, 5.94 | 6.14, 5.68, 5.99 | Rejected: doubles the minimums |
| Reducers a quarter smaller | 6.13, 6.25, 5.78 | 6.39, 6.37, 5.95 | Rejected |
| A third of the share for the aggregation | 6.13, 6.25, 5.78 | 6.04, 6.10, 6.10 | Rejected |

The nightly figures in docs/memory.md are from f6a6df8 (scale 1) and 8121106 (scale 0.5).

## Thread switches

With the [ahead-of-time cache](aot-cache.md), small workers use 341 CPU seconds against 275 with ample memory. Parking and
waking threads is about 20 of the difference, spill I/O 9, the shuffle writer 7 and the pool 6. A profile of context
switches has no dominant source: a third are preemptions, and a sixth are carrier threads that run out of work.

| Change, 256 MB workers | Without, s | With, s | |
|---|---|---|---|
| Spinning before blocking on the pool's or the scheduler's lock | 51.6, 47.2 | 46.8, 46.5 | Kept: 6 to 8% fewer switches |
| 5 carrier threads instead of 8 | 44.9 | 44.5 | Rejected |
| Each worker pinned to its own cores | 44.9 | 46.0 | Rejected |
| A 12 MB young generation, and tenuring after one collection | 48.8 | 49.2 | Rejected |

The checksums and bounds of shuffle blocks were 29% of the heap allocation. They now allocate nothing; that was not timed
by itself.

## With job packing

Packing had made 256 MB workers slower: `size` cut 5,793 tasks instead of 2,500, and all output was encoded with symbol tables, although a fast disk
needs neither. Of 108 extra CPU seconds, 18 were symbol tables, about 40 the fixed cost of tasks, and 3 a lookup in the mount table for each file.
Both mechanisms now apply only to [slow disks](slow-disks.md). Reducers 1.5 or 2 times as large, and a smaller estimate of their state, gained nothing measurable.

| Cold clusters, new seeds, outputs checked | Seconds | CPU seconds | Peak resident size |
|---|---|---|---|
| 8 GB | 35.9, 37.5, 33.4 | 264, 276, 245 | |
| 256 MB | 49.6, 53.7, 49.6 | 337, 360, 344 | 233 MiB |
| 256 MB at 35ed558 | 48.5, 45.6, 47.6 | 337, 313, 329 | 234 MiB |

The ratio is 1.4, but **this only undid the regression**: 35ed558 is 4% faster here, and between 3% slower and 10% faster on another machine. What is left, in CPU seconds per worker:
7.5 more in C1 code, 2.7 of compiling, 5.5 of spill I/O, 5.5 of page faults in the pool and 3.9 of parking. A small job takes 47 ms at p50.
