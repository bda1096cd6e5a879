# The five nights over time

`speed.nights --size 0.25` on 32 idle cores with cold JVMs. Each comparison is three alternating runs with checked outputs, on a virtual machine of its own and with a new seed, so compare only within one.
The target is 3 times DuckDB 2.0.1 as a geometric mean, and 2 times on each night, for nights of a minute or more.

| Seconds | Nightly | Telemetry | Payments | Parcels | TPC-DS | Geometric mean |
|---|---|---|---|---|---|---|
| Seed 4177: DuckDB | 29.4 | 13.1 | 17.2 | 25.2 | 15.1 | |
| 0b763326 | 14.9 | 9.8 | 15.8 | 16.0 | 15.5 | 1.34 times DuckDB |
| Seed 7319: 0b763326 | 12.8 to 15.2 | 8.0 to 9.0 | 13.6 to 15.2 | 16.2 to 17.4 | 13.5 to 14.5 | |
| 5b61c724 | 11.3 to 11.5 | 7.1 to 7.4 | 10.6 to 11.7 | 12.1 to 13.9 | 9.9 to 11.0 | 1.25 times 0b763326 |
| Its CPU time over 0b763326's | 0.82 | 0.80 | 0.72 | 0.60 | 0.64 | |
| Seed 5137: DuckDB | 27.8 | 9.5 | 18.8 | 23.2 | 12.4 | |
| 9a0814de, one worker | 11.5 | 6.7 | 10.3 | 9.7 | 8.2 | 1.87 times DuckDB |
| 9a0814de, four workers | 14.1 | 8.3 | 12.8 | 13.3 | 10.5 | 1.47 times DuckDB |
| CPU seconds: DuckDB | 702 | 264 | 424 | 704 | 373 | |
| One worker | 295 | 150 | 252 | 243 | 180 | 2.12 times DuckDB |
| Four workers | 371 | 206 | 337 | 329 | 263 | 1.56 times DuckDB |

**At this size both targets were missed**, and so is the limit of 1.2 for four workers over one, which is 1.23 to 1.37.

- A night of this size loses 45 to 58 CPU seconds to [compilation and unoptimized code](jit-compilation.md), in each worker. Its first 1.3 s are idle.
- [Hash tables](hash-aggregation.md) gained nothing from radix partitioning, tags or prefetching.
- [Equal stages](shared-stages.md) exist only in TPC-DS.

## Where the time goes at full size

`python -m speed.timeline` at 353a5cc7, seed 4177, on an idle virtual machine of 32 cores (AMD EPYC) with 64 GB for Willow. One cold, profiled run each; outputs not checked. Nothing spilled.
On one machine the unit is a core. Tasks move between cores, so half of the cores have finished once no more than 16 are ever busy again, sampled four times a second.

The **scheduling limit** is the machine's CPU time over 32 cores. The **hardware limit** is an estimate from the profile. It counts only what any engine with these files and this output codec must do, at the speed of today's kernels:
zstd for the input and the output, decoding and encoding Parquet, and one hash table access per aggregated or joined row (`exec/hash`). It assumes no exchange, compiler, page fault or idle core.
The disk is no limit for one worker: it writes 3 to 8 GB, which takes 2 to 6 s at 1.5 GB/s.

| Seconds | Nightly | Telemetry | Payments | Parcels | TPC-DS | Payments, 4 workers | Parcels, 4 workers |
|---|---|---|---|---|---|---|---|
| Makespan | 34.6 | 23.5 | 32.1 | 41.7 | 23.5 | 38.7 | 51.6 |
| Scheduling limit | 31.5 | 20.5 | 28.4 | 37.5 | 19.4 | 35.2 | 40.4 |
| Hardware limit | 10.3 | 6.4 | 8.9 | 11.7 | 5.5 | 11.3, by the disk | 18.0, by the disk |
| Half of the cores end | 34.4 | 22.7 | 31.8 | 41.5 | 23.3 | 38.4 | 48.2 |
| 90% end | 34.4 | 23.2 | 32.1 | 41.5 | 23.3 | 38.7 | 49.3 |
| The tail, from there to the last | 0.2 | 0.3 | 0.0 | 0.2 | 0.2 | 0.0 | 2.3 |
| **Percent of the cores up to the 90%:** computing | 87.6 | 83.4 | 83.8 | 70.6 | 76.6 | 82.7 | 69.5 |
| In the kernel | 4.0 | 5.0 | 4.8 | 19.9 | 6.6 | 8.4 | 12.1 |
| Waiting for the disk | 0.2 | 0.1 | 0.2 | 0.4 | 0.0 | 0.4 | 8.5 |
| Idle | 7.8 | 11.1 | 10.5 | 8.7 | 16.3 | 7.8 | 9.2 |
| **Idle core seconds** with too few tasks, mostly before the first | 41 | 46 | 38 | 43 | 67 | 41 | 93 |
| With 32 or more tasks on the workers | 55 | 45 | 72 | 85 | 62 | 61 | 252 |
| **CPU seconds:** the writers of shuffles | 159 | 100 | 142 | 199 | 62 | 143 | 183 |
| Hash tables | 121 | 84 | 121 | 138 | 82 | 129 | 112 |
| zstd, compressing | 52 | 43 | 46 | 115 | 0 | 46 | 105 |
| zstd, decompressing | 64 | 49 | 64 | 156 | 25 | 109 | 165 |
| Compilers and unoptimized code | 43 | 37 | 64 | 43 | 44 | 147 | 116 |
| Page faults, which the rows above include | 19 | 21 | 19 | 223 | 27 | 11 | 56 |
| Sockets | 0 | 0 | 0 | 0 | 0 | 41 | 69 |

- **The cores are busy, and there is no tail.** The last jobs are the largest, which start last by design. Parcels has one task of 26 s, a hot window partition, which ends 2.6 s before the night.
- **Four workers on parcels wait for the disk,** to which they write three copies: 27 GB. Tasks with 0.6 s of CPU time then take 5 s, and are the tail.
- **The slow runs of parcels were first touches of memory.** It ran first on the new virtual machine, whose host had yet to supply the pages: 223 CPU seconds of page faults, half of them for the scan cache.
  The later nights touch as much and pay about 20. The hardware limit leaves them out.

## The idle cores of a busy worker

About two cores were idle all night although the worker had enough tasks. Temporary counters on payments at half the size, with 32 idle cores and about 620 core seconds in all, gave these causes.
Each figure is one run. The makespans varied by more than any of the changes, with the host's load, so the counters are the evidence.

| Change | Counter | Without | With |
|---|---|---|---|
| A release of the pool's or the scheduler's lock wakes all blocked threads | Core seconds in waits of over 0.1 ms | 30.4, 24.3 | 17.0 |
| A young generation of 440 instead of 256 MB, 8 instead of 23 collector threads, and promotion after one collection | Pauses of all cores, ms | 446, 465 | 215 |
| Pins without the lock while an eighth of the pool is free (`LockFreePins`) | Acquisitions of the pool's lock, a quarter of the size | 1,645,000 | 870,000 |
| Shuffle writers read the pool's statistics without the scheduler's lock, and pools above 16 GB grant in larger steps | Acquisitions of that lock, with other changes in between | 98,000 | 78,000 |
| Stored tables are read in ranges of 1 MB instead of 256 KB, with 1 GB of pool per core | Not measured by itself | | |

The first two are each worth 1 to 1.5% of a night. The pool's lock was taken 220,000 times a second, and a quarter of those found it held. A thread that gave up spinning then waited
1.5 ms on average, because `ReentrantLock` wakes one waiter after the other, and each is a virtual thread on a halted virtual CPU.

| Tried and dropped | Result |
|---|---|
| Spinning 20 times as long | Blocking fell from 24 to 8 core seconds, and spinning rose from 4 to 17 |
| 34 or 35 tasks at once on 32 cores | One idle core less, but twice the long waits for the lock; 19.6 and 20.0 s against 19.5 and 20.0 |
| Each task first reuses the pages that it has just freed | The copies into shuffle pages took 15.2 against 14.7 CPU seconds |
| 4 collector threads; huge pages for the heap | Pauses of 329 and 237 ms against 215 |
| Another build of zstd, longer matches, negative levels | On six string columns, no setting was over 15% faster at a similar size. LZ4 takes 53 to 68% of the time, for 45 to 85% more bytes |

**A mistake.** The first version of the lock also woke the waiters at a nested release, in a loop until none was left. They blocked again as fast as it woke them, and one run stalled for 7 s.

**The start** takes 1.2 s until the first task, and 1.8 s for TPC-DS: 0.37 s in the client, 0.25 to 0.55 s to parse and log the run, 0.3 s for the first plan, and 0.3 s until a worker has decoded it.
All of it is cold code without a hot spot. Warming it up when a node starts would only move the cost, so it stays.

## The final comparison

Commit 1bae2cb6, seed 38569, three quarters of the full size, on 32 idle cores with 64 GB for each engine. The runs alternated, and each output of Willow matched that of DuckDB's first complete run.
The full size did not fit in the time that was left.

| Night | DuckDB 2.0.1, s | Its CPU, s | One worker, s | Its CPU, s | Speedup |
|---|---|---|---|---|---|
| Nightly | 88.8, 96.6, 78.7 | 2,040, 2,176, 2,306 | 23.4, 23.2, 24.1 | 676, 667, 696 | 3.79 |
| Parcels | 79.3, 79.5, 74.5 | 2,364, 2,389, 2,249 | 24.5, 23.1, 21.3 | 661, 643, 589 | 3.43 |
| Payments | Failed, 124.8, 64.2 | 2,168, 1,616 | 22.2, 22.1 | 633, 628 | 2.90 against the faster run |
| Telemetry, TPC-DS | Not measured | | | | |

Four workers took 27.1 s and 782 CPU seconds for payments in one checked run: 1.22 times as long as one, against a limit of 1.2. Release 0b763326 was not run.

**The target of 3 over five nights is not shown.** The two missing nights are Willow's worst, at 1.42 and 1.51 in their last comparison, and would need 2.5 each.
To save time, TPC-DS was generated beside the other nights, on a disk of 79 GB. That failed, and so did telemetry, presumably for lack of space: DuckDB's first run of payments
then could not spill. Its slow second run may have had the same cause. `speed.nights` by itself keeps one night at a time.

Most of the rise from 2.42, 2.39 and 1.83 comes from the size, and not from the changes. Three times the data takes DuckDB 3.2 to 3.4 times as long, while Willow spreads its start and its compilation over it.
The two comparisons ran on different virtual machines, so they give no gain for the changes in between.

### What stands in the way

The figures are from the full-size table above.

- **The cores are busy with a flat profile.** The makespans are 3.4 to 4.3 times the hardware limit, and 1.1 to 1.2 times the scheduling limit. Apart from zstd, no method has over 6%.
- **Shuffle writers take 10 to 17%.** A byte is staged, encoded, buffered and copied into its run. The last copy is 1.5 to 3%, and removing it needs runs with several segments per partition.
- **Compressing the output takes up to 10%,** where DuckDB writes Snappy. LZ4 would save 2 to 3% of a night, but four workers on parcels already wait for the disk.
- **Cold JVMs cost 37 to 64 CPU seconds and 1.2 to 1.8 idle seconds,** which is 8 to 14% of a night. The JDK's cache holds no machine code.
- **Four workers** take 218 more CPU seconds than one on payments: 83 for compiling four times, 45 for decompression, since their scan caches are separate, and 41 for sockets.
