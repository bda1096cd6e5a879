# Two-hour soaks

## Problem

A soak of 43 minutes failed two growth checks. The coordinators' disks held 7, 13, 19 and 22 MiB in its four quarters,
because every corrupt Raft log was kept. One of 93 minutes without `flip-log` (03669ef) passed, but a worker's memory
outside the pool went 128, 129, 130, 131 MiB, which looked like a slow leak. [Earlier failures](resident-size.md#soaks-that-failed).

## Runs

A coordinator that has caught up now keeps only its latest corrupt log. Its disk then stays at 11 to 14 MiB.

| Seed | Commit | Result |
|---|---|---|
| 10 | 21e955d | A violation after 16 minutes: a repeated submission was refused as expired, and then was not. Stopped |
| 12 | 21e955d | The same after 30 minutes. Stopped |
| 11 | 21e955d | 547 faults and 318,000 jobs keep P1 to P4. Fails the growth check: the coordinator's heap is 50, 56, 61, 64 MiB, and its resident size 272, 287, 313, 323 |
| 10 | d5e859f with the fix of d52ab8c | 555 faults and no violation; the heap is 54, 63, 62, 66 MiB |

Both violations came within 2 s of a coordinator's rejoining. It looked up the run in its local state, which lagged, and
confirmed a run that the others had expired. Nothing committed twice, but a node must not answer before it has caught up.
A repeated submission now reads through a barrier.

## Workers do not leak

The mappings of one worker, sampled for 100 minutes, show the cause of the slow rise. The code cache grew from 18.6 to
20.1 MiB and stopped after 70 minutes. The Java heap, files and other anonymous memory stayed flat.

## What grows on a coordinator

The first guess was the job history, but it is full after 10 to 25 minutes. A class histogram after 109 minutes had 55.8 MB
of live objects, against 57.0 MB on a coordinator that had run for 23 s, so there is no large leak in a process's own state.
The histogram forced one full collection in the last quarter of that run. These histories are bounded but fill slowly:

| History | Entries | Limit |
|---|---|---|
| Worker usage of finished runs | 10,000 | 10,000 |
| Ids of expired runs | About 48,000, inferred from the map entries | 100,000 |
| Stage profiles | 13,691 | 250,000 |

By estimated entry sizes they hold about 12 MB, close to the growth. That is not proved by removing them. The workload
repeats a few dozen statements, so 13,691 profiles are too many; table names that differ in each round are the suspect.
Expired ids could be hashes in an array of fixed size, which changes the snapshot format. Ids have since become hashes: see [idempotency.md](idempotency.md#keeping-ids).

## The coordinator after the lake features

A class histogram after 48 minutes had 84 MB of live objects, against 68 MB in a fresh process with the same state.

| Finding | Change |
|---|---|
| 22,000 cached Raft entries. Segments of 4 MB hold small entries, which take several times that on the heap | Segments of 1 MB; and a job now takes [half the entries](job-latency.md) |
| 27,000 finished jobs, each with its own locks, maps and queue name | Those are dropped or shared, and the JVM uses compact object headers |
| 3 MB a minute of native memory | JDK 25 drops a cached temporary buffer that is unaligned when a heap buffer goes to an O_DIRECT channel. Willow now makes the aligned copy |

The first two reproductions of the native leak were wrong. One measured its own heap buffers. In the other, with one write size, the JDK soon got
an aligned buffer by chance and kept it. Growing sizes leak every time: 103 MB for 200 MB written.

The retention of finished jobs stays as it is, so the heap still rises until 25,000 jobs of committed runs, and 25,000 of failed ones, are retained.
A lower bound would turn the repetition of a recent `run --id` into an error.

## The third round

Seed 21 on e7a88c7d: two hours and 511 faults on a virtual machine of 8 cores. P1 to P4 held. **It fails the growth check.** The workers are flat
(222 MiB resident, peak 232; heap 10 MiB; 57 threads; about 90 descriptors). Medians of the four quarters, for the coordinator that never restarted:

| Run | Resident MiB | Heap MiB | Threads | Descriptors | Mean disk MiB |
|---|---|---|---|---|---|
| Seed 21, 120 minutes | 386, 486, 573, 679 | 69, 85, 94, 103 | 98, 98, 154, 142 | 130, 132, 134, 134 | 10, 14, 18, 19, without `history.mv`, which reached 615 |
| Seed 22, 58 minutes, 083e9724 with the leak fixed | 350, 383, 418, 441 | 63, 79, 89, 95 | 115, 114, 139, 231 | 132, 130, 129, 129 | 15, 17, 21, 20, with a history of 8 MB |

Seed 22 kept P1 to P4 through 263 faults, and fails the check too, also by 11% on the workers' disks (441, 433, 461, 481 MiB), which is unexplained. Its largest
native regions had 28 and 19 MB at the end, against 100 and 44 MB after 48 minutes of seed 21. No two-hour soak ran with the fix.

A histogram and a heap dump forced two full collections in the second quarter of seed 21.

- **Outside the heap: a real leak.** The first guess, cached direct buffers, was wrong by a heap dump: they held 15 MB. But `malloc` had 186 MB in use and
  3 MB free. A walk of its chunks through `/proc/PID/mem` found 62 of 1 MiB and 441 of 116 KB, all starting with TLS records, so they were temporary buffers that Java had forgotten.
  JDK 25's `getTemporaryAlignedDirectBuffer` removes a cached buffer, and drops it if it is unaligned; such a buffer has no cleaner. Every export wrote small files that way.
- **The heap.** 84 MB were live after 48 minutes, against 68 MB in a new process with the same replicated state. The difference is cached footers and Raft entries.
  The 25,000 finished jobs were reached only after 45 minutes, and the 25,000 that can be retried not at all. These are bounded, but that no other
  growth hides behind them is **not shown**. The check needs limits that a soak can lower, or finished jobs on disk.
- **Threads.** One burst took Jetty's pool up by 80 threads, and it then shrank by about one a minute. The threads of seed 22 were not listed.
- **Disk.** Two snapshots, which grow with the same histories, and one quarantined log.

## What still grows

Seed 22 ran for 32 minutes at scale 0.005 on a shared machine, with 158 faults. P1 to P4 held, and the workers and disks passed. **The coordinator
fails the growth check:** its heap was 52, 77, 82 and 86 MiB, and its resident size 320, 413, 421 and 438. Four class histograms, each of which forced
a full collection, had 43, 58, 66 and 64 MB live after 6, 14, 22 and 29 minutes. The last two follow the filling of the committed runs' budget.

| History | Size | Growth after 22 minutes | Limit |
|---|---|---|---|
| Finished jobs | About 1 KB each | 80 a minute, about as many as are cancelled | 55,000 |
| Profiles | 250 bytes each | 400 a minute, about as many as there are new job names; the soak renames its jobs in each round | 250,000 |
| Cached Raft entries | A few MB | Rises and falls with the snapshots | Two segments |

Nothing else grew by more than 50 KB in the last interval. So no leak shows, but neither history fills within two hours. To pass, the soak needs lower
limits for both, as it has for the history on disk. The limit on jobs decides which run ids a replay accepts, so it would have to be logged.

## With compressed histories

Seed 22 ran for two hours with [that fix](bugs/coordinator-heap-growth.md), in network namespaces on a shared machine: 582 faults, 30,838 writes and 31,260 digests.
P1 to P4 held, but nothing spilled at this scale. Memory, descriptors and threads pass. **The coordinators' disks fail.**

| Quarters | MiB |
|---|---|
| Heap of the coordinator that never restarted | 64, 76, 72, 75 |
| Its resident size | 385, 439, 425, 441 |
| Its disk | 16.8, 20.2, 21.3, 22.6 |
| Mean disk of all coordinators | 17.7, 22.6, 22.4, 26.7 |
| Mean disk of the workers that never restarted | 36.1, 39.6, 40.1, 40.8 |

At the end a coordinator had two snapshots of 5 MB, a history of 10 MB and a log of 2 MB. Those with a quarantined log had one or two more snapshots.
The snapshots probably grow with the profiles and failed jobs, which are still below their limits; their sizes were not sampled.

## Without corrupt snapshots

The same seed, workload and limits ran for two hours on 350d192f with [one fix](bugs/corrupt-snapshots-retained.md): 527 faults and 21,243 writes. **It passes.**
The load average was 35 to 150 on 32 cores, so it completed a third fewer writes than the failed run. That explains part of the lower growth, and the
coordinator that never restarted, which the fix does not affect, grew less too.

| Quarters | MiB |
|---|---|
| Heap of the coordinator that never restarted | 69, 64, 66, 67 |
| Its resident size | 406, 399, 409, 406 |
| Its disk | 16.8, 19.8, 19.8, 20.8 |
| Mean disk of all coordinators | 16.7, 21.1, 21.0, 22.3 |
| Resident size of a worker that never restarted | 214, 214, 219, 220 |
| Mean disk of the workers that never restarted | 36.1, 38.5, 40.1, 40.8 |

## With three copies

Seed 22 ran for two hours on e8cfc756, at scale 0.005, in network namespaces on six cores of an overloaded machine: 588 faults and 24,043 writes.
P1 to P4 held, and almost nothing spilled. Memory, descriptors, threads and the coordinators' disks pass. **The workers' disks fail:** the two that were
never restarted held 36.3, 40.9, 43.5 and 45.4 MiB in the four quarters.

At the end, two workers had 12 and 7 MB in `blocks-corrupt`, which is about the growth. None of those files was in any table: a damaged copy left the catalog when it was found, so the later deletion of its file never reached that worker.
Workers now report their quarantined copies with each listing, and the leader collects those whose file is gone (`QuarantineTest`).

## With the catalog store

The same seed and conditions on 1cc2b4a8: 567 faults and 23,005 writes. P1 to P4 held, and the workers' disks now pass (35.2, 37.5, 38.4 and 37.7 MiB).
**The resident size of the coordinator that was never restarted fails:** 354, 369, 387 and 394 MiB, which is 6.8% from the second quarter to the last, against a limit of 5%.
Its heap (62, 69, 71, 72), threads and descriptors pass. We concluded that the growth was native, and suspected RocksDB, which was new since the previous soak. Both were wrong.

## What the resident size follows

**The soak never loads RocksDB.** The store opens when its buffer reaches 8 MB. The soak drops its tables after each round, so four decoded snapshots of an 18-minute run had a buffer
of 33 to 48 KB and no store file, and the process had not mapped the library. Alone, with 120 flushes of 50,000 keys and random reads between them, `RocksStore` added 26 MB at its first flush and 35 MB
after 6 million keys. Its only unclosed handle was one `BloomFilter` per store, now closed.

The soak's figure for the heap is its use after a collection. The resident size follows the heap's *capacity*. Medians of two minutes in that run, in MiB, at a machine load of 100 to 150:

| Minute | 4 | 6 | 8 | 10 | 12 | 14 | 16 |
|---|---|---|---|---|---|---|---|
| Resident | 324 | 338 | 341 | 339 | 360 | 348 | 341 |
| Heap in use | 51 | 52 | 53 | 54 | 54 | 54 | 53 |
| Heap capacity | 120 | 140 | 148 | 132 | 149 | 142 | 129 |
| Resident minus capacity, by sample | 204 | 206 | 208 | 209 | 211 | 211 | 211 |

G1 scales its target for the pauses by the heap's share of its maximum, so `GCTimeRatio=4` meant about 2% instead of 20%. Each slower period expanded the heap, up to 214 MiB, until the next periodic collection.
With a fixed young generation, that shortens no pause. The capacity also shrinks only to 2.2 times the use, which multiplies the growth of the histories. The failed run's capacities were not kept,
so this explains it by inference.

| Option | Result |
|---|---|
| `GCTimeRatio=0` (b18181dc) | A steady 96 to 105 MiB. But that is above the threshold for marking: 13 cycles in 46 young collections, against 8 in 112 |
| **`GCTimeRatio=1`, and an initial heap of 160 MB** | Chosen. The capacity was 160 MiB in every sample from minute 2 to 33 of the next soak |
| Touch the initial heap at the start | Would flatten the figure without saving a byte. Not built |

`scaling.large_run --jobs 6000 --keep-leader` without TLS, on 8 shared cores, three alternating runs each:

| Heap sizing | Coordinator CPU per job, ms | Pauses, s | Marking cycles | Largest capacity, MiB |
|---|---|---|---|---|
| Before | 23.6, 22.3, 23.4 | 10.3, 6.5, 7.4 | 13, 10, 9 | 771, 818, 799 |
| After | 22.2, 24.1, 24.2 | 6.8, 7.0, 9.6 | 19, 8, 26 | 305, 419, 389 |

What still rises is bounded: the part of the heap that has been used (137 of 160 MiB after 32 minutes), the profiles (at most 42 MB; about 2 MB an hour here) and compiled code.

## With a steady heap capacity

Seed 22 ran for two hours on 01c057fc with these flags, on eight cores of a machine at a load of 100 to 200 that fell to about 50 in the last quarter: 367 faults and 14,912 writes.
P1 to P4 held, and almost nothing spilled. The resident sizes, threads and disks pass. **The coordinator's heap and the workers' descriptors fail.**

| Quarters | Median |
|---|---|
| Resident MiB of the coordinator that never restarted | 371, 393, 403, 412 (4.7%) |
| Its heap, MiB | 58, 65, 65, 72 (11%) |
| Descriptors of the two workers that never restarted | 117, 111, 113, 121 and 115, 109, 115, 119 (9%) |
| Records of the clients' history, thousands | 66, 49, 68, 73 |

The descriptors follow the amount of work, which was lowest in the second quarter, the check's baseline, and 48% higher in the last. That may explain the heap too, but no histogram was taken.
The coordinator's resident size minus its heap capacity still rose, from 229 MiB after 30 minutes to 252 after 120. A soak on an otherwise idle machine would separate load from growth; none has run.

## C2 for coordinators that encrypt

AES-GCM on records of 16 KB in a new JVM, in MB per CPU second of the encrypting thread, one run each on a busy machine:

| Compilers | From 4 to 12 MB | From 252 to 508 MB | Coordinator in the soak after 9 minutes |
|---|---|---|---|
| C1 only, as before | 29 | 36 (from 124 to 156 MB) | Code 33 MiB, metaspace 9 |
| C1 and C2 | 68 | 6,754 | Not run |
| **C1 and C2, with low thresholds for the cipher** | 1,097 | 5,650 | Code 39, flat from minute 3; metaspace 23 |
| The same, with a directive that excludes everything else from C2 | 1,461 | 5,389 | Code 35, metaspace 23 |
| The chosen flags with `MemLimit` | Not run | Not run | 16 MiB more, for the statistics of each compilation |

The directive saves 4 MiB, needs a file, and leaves the planner in C1 code. C2 costs about 25 MiB, so a coordinator without TLS or remote paths keeps C1 alone.

## Seeds of two simulations

Each had failed once when the code drew one more random number. `MembershipScenario` passed seeds 0 to 4,999 in each of its three modes, so that failure is not reproduced.
`ThirdCopySpaceTest` failed for 113 of 1,000 seeds, with a fourth copy in every failure that we looked at. The model lets the leader restore a snapshot at random, which restarts its repair during a copy, as a failover does,
and surplus copies stay by design. Without those restores 2,000 seeds pass, with the same assertions.
