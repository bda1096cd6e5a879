# The page pool: allocation, eviction and spill I/O

Unless stated, figures are per worker, for the nightly workload on 256 MB workers (106 MB pool), from
temporary counters on each reservation. The machines were shared, so byte counts are reliable and
single timings are not: identical runs differed by 10% or more.

## Allocation

Operators need contiguous blocks of many sizes, and a granted allocation must never fail. The design
gave each size class its own address range and moved memory between classes with `madvise`. That was
not built, because every move costs page faults.

| Allocator (13 jobs, 4 workers) | Memory faulted in | `madvise` releases | Time in them, under the pool lock |
|---|---|---|---|
| Buddy system over resident memory; release free blocks when none is large enough | 1,521 MB | 17,642 | 1.5 s |
| Best fit, with the ranges of large blocks kept apart | 440 MB | 2,607 | 0.2 s |

The wrong guess was that buddies would merge again. In a full pool, 64 KB shuffle pages took each freed
decompression buffer at once, and the next Parquet page had to fault in a new one. Now the pool evicts
clean pages before it splits such a range, for up to a third of the pool.

Power-of-two sizes also broke a promise: an 8 MiB value plus its header was charged 16 MiB in each of up
to ten buffers, for a minimum of 102 to 170 MB. Eight sizes per doubling left one window query at 105 MB.
It fits after three more changes: 32 sizes per doubling, a smaller first guess for the private scratch,
and letting a lone task use the write-back share. Dropping powers of two hung the aggregation for
one commit range, because a hash mask came from the rounded size; `HashSlots` now checks its mask.

## Eviction

The first order was cached, then clean, then dirty, on the reasoning that a clean page is free to drop.
But a merge unpins the current page of each run after copying a few KB. Whenever allocations waited for
writes, those pages were the first to go.

| Scale 0.5, 2 workers | Shuffle written | Read | Read without prefetch | Makespan on two VMs |
|---|---|---|---|---|
| Clean pages first | 9.7 GB | 23.8 GB | 12.6 GB | 96 s; over 130 s |
| Recently read pages get as much room as dirty ones | 10.0 GB | 12.2 GB | 1.0 GB | 72 to 74 s |

The second row also wakes one reader per four queued prefetches instead of per prefetch. The two changes
were not timed apart; the wakeups fell from 1.7% to 0.8% of the profile, and halving the reads explains
most of that.

## Short shuffle segments

Shuffle output is over 80% of all spilled bytes, and about half of it is the rewrite by the run merge.

| Change | Effect |
|---|---|
| Prefetch in the merge, and protect resident pages on prefetch (13 jobs) | Reads without prefetch: 1,836 to 496 MB |
| Merge below 16 KB per segment instead of 128 KB (13 jobs, all workers) | Spilled: 13.9 to 11.1 GB. Kept |
| Reducers twice as large (all workers) | Spilled: 22.9 to 28.0 GB, same time. Rejected |
| That, and merge only below 4 KB | Shuffle written 5.2 GB but read 22.8 GB; 70 s against 72 s. Rejected: no clear gain, and worse on a slower disk |
| Reducers twice as large, merge below 8 KB | 74 and 63 s against 66 and 83 s: within the noise, and 19% more spilled |
| 128 KB pages | 75 and 68 s against the same: within the noise |
| Target concurrency 5 instead of 6 | 74 s against 74 s |

## Spill throughput

`bin/bench jmh PagePool`, one caller, 64 KB pages. `dd` with O_DIRECT on the same disk overwrote at
2.8 GB/s and read at 0.8 GB/s (64 KB) or 2.2 GB/s (1 MB).

| Operation | Result |
|---|---|
| Write | 2,420 MiB/s |
| Write and read back, prefetching 0 / 2 / 16 pages | 630 / 1,050 / 2,690 MiB/s |
| Allocate and free; pin and unpin | About 300 ns; 150 ns |

Writes copy pages into one buffer instead of using a gathering write. The copy is part of the 1.4% of
CPU that writers take, and it lets a pin proceed during the write and lets compression share the path.
Reads cost more, 5.3% plus wakeups. Batched asynchronous reads are the next thing to try.

## The process around the pool

With a 48 MB heap and a 106 MB pool, the peak resident size was 241 to 258 MB of 256; the cgroup killed
nothing, because 36 MB of that is shared JDK files. Native memory tracking showed 24 MB of code, 18 MB of
class metadata, 6 MB of stacks and compiler peaks of 17 MB, while the live heap was 8 MB. A 40 MB heap and a
104 MB pool still peaked at 253 and 258 MB at scale 1, and 36 MB with 103 MB at 252 MB. A 97 MB pool without
class data sharing peaked at 245 MB. The pool is 98 MB, with 512 KB scratch regions. The margin
is measured, not guaranteed: the code cache and the compilers can grow further, and a smaller pool no longer
fits the widest query over 8 MiB values. A hot-key run had exhausted the heap with page handles, so their number is now
bounded and reaching the bound counts as a full disk.
