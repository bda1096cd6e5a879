# The workers' CPU time in a night of small jobs

## Problem

Once the [admission](many-small-jobs.md) kept 25 hosts of 4 cores busy, the workers' 5,400 to 5,800 CPU seconds decided the night of 5,925 jobs. Profiles of four of those workers, warm:

| Part | Of the samples | Its largest items |
|---|---|---|
| Writing shuffles | 19.5% | Encoding with symbol tables 9.4, building them 1.9 |
| Aggregation | 16.4% | None above 2 |
| Reading Parquet | 11.8% | Delta-encoded integers 4.0, zstd 2.9 |
| Sorting | 9.8% | Copying and prefetching rows |
| Writing Parquet | 7.5% | |
| TLS and sockets | 6.5% | |
| Waking threads, and the task scheduler | 5.9% | |
| Reading blocks | 3.4% | |
| Compilers, and garbage collection | 1.1% and 1.0% | A collection stops all four cores |

**Wrong guess: the fixed costs of small tasks dominate.** Most jobs are small, but a few large tenants have most rows. The ten most expensive kinds of stage
take 61% of the tasks' CPU time, nearly all of it in tasks of 32 MB or more.

## Method

*Real hosts* are those 25, with one run for each build. Those builds also differ in other work, and equal builds differ by about 2%.
*Local* is 8 workers of 4 cores with TLS on loopback addresses, and 309 jobs over 0.9 GB, on a machine with a load of 50 to 380; its outputs were not checked. Shares are of async-profiler's samples.
*Simulated* is the second night of `TenantNight` on 25 hosts of 4 cores. The last build ran 449 jobs on 8 loopback hosts, and all outputs equal DuckDB's.

## Changes

| Change | Its own gain |
|---|---|
| With more than one job for two cores, a job sizes its stages for twice its share, down to one core | Real hosts: 61,700 tasks became 44,100. Local, alternating in the same JVMs: 138 and 120 CPU seconds became 123 and 103 |
| A worker reuses a recent symbol table if the strings have its mean length and its ratio | Real hosts: building fell from 1.9% of the samples to 0.03% |
| Two deltas are decoded with one load | 2.3 ns for a value became 0.9 in a throwaway benchmark. Real hosts: 4.0% became 1.7% |
| A stage of up to four tasks on such a cluster uses no symbol tables | Real hosts: encoding fell from 9.4 to 7.5%, but shuffles grew from 95 to 103 GB. Simulated, only 52 to 67% of that output stays on its host, so the gain is small |
| Strings that a young dictionary refused are offered again. A dictionary may have a sixth of the offered bytes, and a narrow stage expects fewer reading hosts | Local: shuffles fell by 3.5%, and their writer from 11.9 to 10.7% |
| A block's footer takes one read, a read takes whole chunks, and a task hands it to the disk's thread directly | Local, with the next row: waking threads fell from 5.7 to 4.6%, and reading blocks from 2.0 to 1.5% |
| A wait for a disk has no timer. A fault that lasts 200 ms ends all waits | Local: the JDK's delay scheduler fell from 0.8 to 0.05% |
| The serial collector's young generation has 24 MB for each core, up to a quarter of the heap | Local: 0.5% became 0.3%. On real hosts the pauses had taken about 2.4% of the night |
| On a busy cluster, 16 adjacent tasks of a write prefer the same workers for their replicas, and a scan runs where most of its bytes are | Simulated: remote shuffles fell from 120 to 103 GB, and to 109 with 8 tasks. Only new tables gain |
| On a saturated cluster, a scan task spans files that two workers both hold | Simulated: 5 to 8% fewer tasks, and 3 to 7% fewer remote bytes of shuffles; remote scans rose from 1 to 2%. The better partial aggregation is not modelled |

**The first four changes together gained nothing measurable on real hosts**: 5,370 CPU seconds before, and 5,240 and 5,360 after. The shares of aggregation and sorting rose by 4.5 points,
which is about what the others lost. Larger tasks may miss the cache more often: in one report, sorts of 32 MB took 3.9 ns for a byte and those of 64 MB 4.5. But those are also different tenants.

With the next four changes and the compiler directive below, waking threads had 2.8% of the samples on real hosts, against 3.5%, and collections 0.4% against 0.7%. The night took 5,780 CPU seconds, but twice as much
was stolen from those hosts as before, so the totals cannot be compared. The last two changes have not run there.

The first form of the untimed wait ended at any fault. A directory that was erased is out of use for a moment, and its writers would then have found no disk. `BlockStoreTest` showed it.

## Tried and not kept

| Option | Result |
|---|---|
| Encoding symbols without branches, four parts of a chunk in turns | 48 ns for a URL became 31, before the copies that gather the strings and join the parts, which I estimate at 15 |
| Kernels in a compiler directive, since with TLS the JVM searches all 550 compile commands at each decision to compile | Local: 0.9% became 0.4%. But it [stalled large workers and overfilled small ones](bugs/compiler-directive.md) |
| No symbol tables at all | Local: the same CPU time, and 75% more bytes |
| Parquet dictionaries of 4 MB instead of 1 | Local: files 2% smaller. Relative to sorting, writing took 15% longer, and reading and aggregating no less |
| Scan tasks of 256 MB and readers of 128 MB | Local: no gain |
| A scan prefers the holders with most of its other tasks | Simulated: 3 to 4% fewer remote bytes of shuffles, and twice the remote scans |
| Reading cached blocks on the task's own thread, with `RWF_NOWAIT` | Not built. Such a read can start read-ahead, and so block on a hung disk |

## What stands in the way

- No method but the symbol encoder has over 4%. It takes about 115 ns for a URL, and saves 22 bytes at about 9 ns each for the 70% that cross the network. So it barely pays, and on a real network card it may not.
- A sort copies each string into its rows, although many came as dictionary codes, and the Parquet writer then hashes each again. Sorting and writing take 22%.
- Writing 500,000 rows into 3,000 partitions of a directory table took 7.4 CPU seconds on a warm worker and 13 on the coordinator, against DuckDB's 2.4, on a busy machine. 71% of the coordinator's samples are in file operations:
  the probe of each directory, the markers, and their syncs. A managed table took 7.4 s on the worker and 0.4 on the coordinator. Neither was changed.
