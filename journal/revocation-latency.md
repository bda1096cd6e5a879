# Revocation latency

## Problem

The targets are a p99 of 5 ms from a request to the victim's safe point, and 50 ms to its first freed
bytes. With real sorts the figures were up to 65 and 461 ms. They also understated the tail: a revocation
that timed out after 500 ms was never recorded, nor was one of a shared table. Both now are.

A temporary patch logged every slow revocation with the victim's state at the request, the state in which
it spent most of the wait, and its stack. Figures are from 256 MB processes on 8-core VMs unless stated. A
run of `simultaneous_growth` has 60 to 130 revocations, so its p99 is nearly its maximum.

## Changes

| Commit | Cause found | Change | Effect |
|---|---|---|---|
| 0db7022 | A victim that deferred yielded at once and waited a quantum, or found no scratch region | It keeps its core until it has revoked, and the last region is kept for it | Not measured alone |
| b573140 | A sort freed nothing until it had written a whole run | During input it unpins pages unsorted. Later it frees its entries, 16 bytes a row, as they are read | With the row above, 48 sorts, one run each: first freed 96 to 10 ms; at 100 MiB/s, 449 to 19 ms, and safe point 23 to 5.5 ms |
| f265e4d | The first batch of a row group decompressed a page of every column | A safe point after each page | Nightly jobs under budget cuts, one run each: safe point 50 to 21 ms. Telemetry stayed at 59 ms, from disk waits |
| 21477ca | A victim's allocation queued behind spill writes | A reserve of free memory for victims; safe points in the Parquet writer | See below |
| 2d6ab68 | Only the youngest task was asked to yield, even in a long step | The first task at a safe point yields | None on sorts, whose steps are short: 0.7 to 1.5 ms against 0.9 to 3.8 ms |
| 027d662 | A rehash ran to its end: 94 ms on a 512 MB worker | It has safe points, and a revocation abandons it | Not measured alone |

## The slow disk

48 sorts at 100 MiB/s on a loaded 32-core machine. The variants of one group ran at the same time. The same
variant differed by 20% between groups, so compare only within one.

| Group | Variant | Runs | Seconds | Safe point p99, ms |
|---|---|---|---|---|
| 1 | Reserve of 1/4 of the write-back share | 3 | 14.3 to 16.7 | 33 to 60 |
| 1 | No reserve | 3 | 13.0 to 15.0 | 30 to 43 |
| 2 | No reserve; reading back unsorted pages is a safe point | 6 | 8.2 to 10.4 | 10 to 19 |
| 2 | The same, and a refused sort unpins before it writes a run | 6 | 9.8 to 12.9 | 10 to 31 |
| 3 | As the first of group 2 | 10 | 9.7 to 12.6 | 10 to 44, median 11 |
| 3 | With a reserve of 1/16. Kept | 10 | 8.9 to 12.4 | 4 to 23, median 7 |

The reserve first looked useless, because the tail was a read that the new sort code had added. Unpinning on
a refusal was a wrong guess: it spilled a fifth more, presumably because unsorted pages are written twice.
It was removed in the commit that added `Page.getReadCompletion`.

## Large workers

On a 30 GB worker with a young generation of 219 MB, the five longest pauses were 61 to 88 ms. With 32 MB
the longest was 21 to 30 ms in four runs, two of them with a tenuring threshold of 1. The survivors are page handles. The longest grant took 3.2 s,
because a task that lent its core to its victims then queued for a new one. It now gets the core back; the
longest grant of a later 64 GB run took 0.25 s. That run's longest pause, 121 ms, was a full collection that
code cache growth triggered. With `SweeperThreshold=90` there was none, and the longest pause was 22 ms.

## SQL under budget cuts

`bench/memory/budget_soak.py` with stacked joins on a 6-core VM, about 500 revocations a run. The p99 is then the fifth worst
case, and identical runs gave 19 and 75 ms, so we counted the cases above each target. Compare only within a group.

| Group | Variant | Safe point above 5 ms | First freed above 50 ms |
|---|---|---|---|
| One 4-core worker | Before | 39, 50 | 5, 15 |
| | zstd pages above 1 MB are decoded block by block, straight into their buffer. Kept | 23 | 7 |
| | Large blocks take their page faults outside the pool's lock. Kept | 32 | 2 |
| | Both | 20, 25 | 6, 3 |
| | Both, and the wait for a local shuffle page is a safe point | 23, 17 | 1, 4 |
| The same, a later build | Both | 15, 13 | 7, 5 |
| | Large blocks are faulted in only by their use, which hides JVM growth | 13, 8, 18 | 6, 5, 5 |
| | Reloading a broadcast table has safe points. Kept, since it removes steps of up to 120 ms | 26, 39, 28 | 5, 4, 3 |
| Three 2-core workers | All that was kept | 41, 31 | 25, 20 |
| | A task that must leave a shared table keeps its core for 5 ms | 27, 44 | 30, 26 |
| | A join above another does not reload its table within a batch | 23, 26 | 7, 10 |

The third row of the second group was worse in allocations that the change does not touch; we do not know why.

**Wrong guess:** that shared tables were freed late because their readers lost their cores. The traces fit another cause: the
upper of two stacked joins requests memory for its table within a batch, the victim is the lower join's table, and that
batch pins it until the request times out after 50 ms. Avoiding the reload removed two thirds of the cases, but left the worst
worker's p99 at 59 to 67 ms against 63 to 75, and spilled 2 to 9% more. It was not kept.

## What remains

- `hot_key` with 48 tasks misses the safe point target: 7.9 and 6.8 ms in two runs of over 300 revocations. In the
  second, six of the seven cases above 4 ms ended at the first safe point after an aggregation allocated a large
  slot page. The likely cause is that a small, fragmented pool releases and faults in memory within that call.
- Half of the slow safe points follow the allocation of 4 to 16 MB in a fragmented pool, for a Parquet page or a join index.
  Releasing the fragments alone takes up to 27 ms. Evicting or moving one contiguous range instead is the next thing to try.
- A Snappy or LZ4 page of up to 16 MB is decompressed in one call.
- A read of a spilled page is not a safe point in joins and merges. At 100 MiB/s it can take 40 to 70 ms.
- A sort frees nothing during its first pass over the buffer, which for 16 million rows exceeds the 500 ms
  timeout. Abandoning that pass would repeat work, and sorting in small runs would slow every sort that fits.

## Other series

| Run | p99 to a safe point | p99 to the first freed bytes |
|---|---|---|
| `hot_key` with 48 and 96 tasks at 3b76992; slowdowns of at most 12% | 3.1 and 2.9 ms | 27 and 17 ms |
| `memory/budget_soak.py`, stacked joins, 30 minutes | 10 ms | 17 ms |
| The same for six minutes on another machine | 55 ms | 92 ms |
| One round of the nightly jobs on one 4-core worker | 23 ms | 25 ms |
| The same with telemetry | 21 ms | 38 ms |

The 64 GB run used the serial collector.

## After the continuations in phases

`memory.budget_soak` on 256 MB workers, on virtual machines of 8 cores. Single runs, in which the p99 is among the four worst cases.

| Run | Revocations | p99 to a safe point | p99 to the first freed bytes |
|---|---|---|---|
| Nightly, one worker of 4 cores | 134 | 5.8 ms | 19 ms |
| Telemetry, the same | 225 | 12.6 ms | 25 ms |
| Both again, with a patch that samples slow victims | 410 and 289 | 10.5 and 21 ms | 21 and 46 ms |
| Nightly, the worst of three workers of 2 cores | 543 in all | 75 ms | 75 ms |

The patch took a victim's stack 4 ms after the request. Of 17 stacks, 8 were in the page faults of one large allocation, 4 in a
zstd call, 3 in a read from the kernel's page cache, one in a group cache and one in a disk wait. All but one of these
were in a single native call or wait, where no safe point fits, and none was added. Splitting the large allocations is what remains.
The last row was not sampled; its first round had a case of 191 ms.

## Sorts and aggregations of gigabytes

`memory.density --cut-budget` on 32 cores had 117 and 503 ms. A sort reads its rows in random order, so it freed nothing during its output until it had copied the whole buffer to a run.

| Option | Verdict |
|---|---|
| Unpin the pages, sort again and skip the rows that were emitted | Wrong where the order leaves ties |
| Partition the unread entries by page, and write a run for each group | Hundreds of runs for steps of 32 MB, and every revocation still copies everything |
| **Remove the last pages' entries from the unsorted ranges, and copy only those rows** | One sequential pass over the entries for each step, which keeps the order that was reached. The rest becomes a run later, and that can be revoked in the same way |

It applies to buffers from 32 MB with rows from 256 bytes. Narrower rows free their entries from the start. A large buffer that is not being read now always unpins pages unsorted.
Each row below is one run with checked outputs and fast disks. With fewer than 100 revocations, the p99 is the maximum.

| Build | Worker | Spilled GB | Revocations | p99 to a safe point; to freed bytes, ms |
|---|---|---|---|---|
| Evicting during output | 12 cores, 32 GB, of a machine at load 135 | 0 | 337 | 21; 29 |
| The same, with [fewer lock acquisitions](density-experiment.md#what-was-ours) | 32 idle cores, 85 GB | 30 | 403 | **403; 604** |
| The same | 16 cores at high priority, 16 GB | 12 | 76 | 660; 660 |
| Also standard pages for a large aggregation's partitions | The same, twice | 15, 14 | 62, 67 | 22; 22 and 6.9; 14 |

**Wrong guess: the sort was the only cause, or rehashing the other.** The first row had memory to spare. Once the pool was full, victims waited for its lock, under which the second row spent 359 of 2,074 CPU seconds.
A revocation cannot get a grant, so an aggregation moved gigabytes to partitions in pages of 64 KB. Those were freed one partition at a time, and left no range of 256 KB. Each standard page then
decommitted fragments under the lock, with a TLB shootdown on every core. Now a table of 64 MB reserves standard pages for its partitions in advance. Decommits fell from 0.8 to 0.03 CPU seconds.

The target of 5 ms is still missed, and **the last change was not run on 32 cores.** The three slow victims that were sampled after it were copying rows into new pages.
The second row also had one collector pause of 933 ms, probably a full collection after the small pages' handles were promoted. A join's partitions still start with small pages.
