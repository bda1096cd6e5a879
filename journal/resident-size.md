# The resident size of workers and coordinators

Figures are from 8-core virtual machines and 256 MB workers unless stated.

## Problem

The pool had a fixed size, the limit minus a measured allowance for the JVM. A 20-minute soak ended with workers
at 252 MB and coordinators at 809 MB, both rising. The allowance was too small at the JVM's worst moment and
wasted 20 to 40 MB at all others.

Native memory tracking and class histograms showed what grew:

| Process | Observation | Cause |
|---|---|---|
| Worker | 5 to 9 MB live in a 36 MB heap | The old generation fills with garbage before its first collection |
| Worker | Code 23 to 29 MB, class metadata 28 to 35 MB, mapped JDK files 22 MB | Warm-up; nearly flat after ten minutes |
| Worker | Bursts of about 20 MB | The compiler's arenas |
| Coordinator | 18 MB live in a heap of up to 485 MB | G1 expands, and shrinks only after a marking cycle |
| Coordinator | Live heap +1.4 MB a minute | Footers of deleted files, in a cache of 256 MB; the job history, up to 25,000 jobs |

## A pool that follows the JVM

A thread reads `/proc/self/statm` and gives the pool what the JVM and a slack of 24 MB leave.

- Committed but untouched pool memory hides as much overhead. `mincore` is exact, but we estimated 1% of a core.
  Pools below 512 MB populate each range when they commit it.
- The heap starts at 21 MB. When it has expanded, the thread requests a full collection, which takes about 100 ms.
- Dropping the JVM's own file pages with `madvise` was not built; the hot ones would return at once.

Nightly workload, scale 0.3, a new seed, 2 workers x 4 cores, one build, alternating runs. The former sizes were
set with `worker.pool.bytes`.

| Pool | Makespan, s | Spilled, GiB | Peak resident size, MB |
|---|---|---|---|
| 98 MB, as before | 44.3, 47.3, 46.1 | 7.6 to 8.8 | 217 to 232 |
| Up to 128 MB | 38.2, 38.2, 39.4 | 4.3 to 4.7 | 232 to 234 |
| TLS: 62 MB, as before | 53.6, 52.5, 60.3 | 11.1 to 11.4 | 206 to 207 |
| TLS: up to 116 MB | 46.1, 43.1, 37.2 | 4.9 to 6.0 | 233 |

**Wrong guess: a floor at the guaranteed size.** Minimums must always fit, so the first version never shrank below
104 MB (92 with TLS). That left it only 8 MB to give with TLS, and the soak peaked at 248 MB. The hot-key workload
once reached 263 MB, which broke P1. A trace of that build showed the pool at its floor while page handles took the
overhead to 139 MB: 243 MB, to which one compilation adds up to 24. The floor is needed only while a task pins that
much. Without it the same workload stayed at 230 MB when the overhead was 147 MB, and peaked at 238 MB.

This is feedback with slack, not a proof. The JVM can still break the limit by allocating more than 24 MB before the
pool has shrunk, or by exceeding 152 MB while a task pins the whole guarantee.

Among 1,000 workers with TLS on starved CPUs, one reached 252 MB, so TLS adds 8 MB of slack. With 24 such workers on 6 cores,
the highest peak fell from 233 to 227 MB; that setting did not reproduce the 252.

## A minimum beside a grown JVM

After many different expressions, tasks with five values of 8 MB took a 256 MB worker to 276,996 KiB. `smaps` and native memory tracking, near that peak, on a busy 32-core machine:

| Part | MB | Can it be returned? |
|---|---|---|
| Pool, pinned by one minimum | 98 | No |
| Heap | 43, of which at most 23 live | The free part, after a collection |
| `malloc` | 36, of which 18 in use between compilations | The free part |
| Unmodified pages of the class archive and the JVM's files | 41 | Yes; they are in the page cache |
| Modified pages of the archive, and metaspace | 17 and 13 | No |
| Code, stacks and the rest | 25 | No |

The fixed caps (heap 48, code 32, one compilation 24) and the guarantee of 104 leave 48 MB for classes and files, which need 70. No division by constants holds, and each new library would change it.

| Option | Result |
|---|---|
| No ahead-of-time cache | 273,612 KiB against 276,996: the classes move to metaspace and `malloc` |
| `MADV_DONTNEED` on the mapped files (an earlier attempt) | 264,420 KiB. Presumably each fault maps its cached neighbors again |
| The same, after splitting those mappings into parts of 8 KB with alternating advice, since a fault maps nothing beyond its own mapping | File pages fall from 41 MB to 12. Chosen |
| With it, `malloc_trim`, and free ratios of 10 and 20% for the heap | Not measured separately |
| A smaller guarantee | Lowers the documented row sizes. Not built |
| Suspend the compiler | The only supported way, a directive, excludes each method for good. Not built |
| Back the minimum with a file | Moves the bytes to the page cache, and they return at memory speed. Not built |
| Replace the JVM with `execv` when trimming does not suffice | Chosen as the last step. Only it frees classes, so it makes the limit independent of the class path |

The pool's floor is gone too: it had kept 52 MB even without a minimum. The first version created the trimmer at its first use, and the process grew by 20 MB meanwhile.
It is now created on another thread once the largest minimum would no longer fit.

The second version counted a minimum only once it was resident, and collected the heap before it dropped the file pages. A task made 20 MB resident in 30 ms, and the collection
took 160 ms: 258,312 KiB. A minimum now counts from its grant, and the collection comes last.

Four runs of the final version, at a machine load of 15 to 25, against a limit of 262,144 KiB. None needed a replacement. The kernel updates `VmHWM` lazily, so a second process sampled every 10 ms too.

| `VmHWM`, KiB | Highest sample, KiB |
|---|---|
| 248,912; 243,652; 245,556; 241,612 | 251,452; 248,412; 247,300; 246,596 |

What remains is the sampling: the JVM can grow by more than the margin of 6 MB within 2 ms, or while the monitor's thread has no core. Only the kernel could prevent that, and a cgroup
does not count file pages that another process read first. A replacement costs the worker's shuffle output, like any restart. The first one blames no task, since earlier jobs may be the cause.

The monitor first looked at the minimums only once the guaranteed pool no longer fitted. Those of several tasks can fill the largest pool, 24 MB more, so it now starts from that size.

Ordinary work does not reach the replacement. At a machine load of 25 to 140, with the jobs of each row in one worker process:

| Workers | Jobs | Highest `VmHWM`, KiB |
|---|---|---|
| 256 MB, 4 or 8 cores, with and without the class cache | 563 or 602 of the benchmark workloads, at scales 0.02 to 0.05 | 237,388 |
| 256 MB, 4 cores | 121: ORC, Avro, Parquet, CSV and JSON in 13 codecs, the nightly workload, then values of 8 MB | 248,908 |
| 256 MB with TLS | The same | 229,344 |
| 384 MB, HDFS with Kerberos | The same | 367,416 of 393,216 |
| 256 MB with a touched heap of 100 MB | 117; all committed, three to six times slower | 235,940 |

A replacement keeps the process id and resets `VmHWM`, so it would have passed the checks of the fault campaigns and benchmarks. They now count it as a lost worker.

## What could exhaust the heap

An exhausted heap ends the worker. We tried 21 inputs that were meant to, on 4 cores with 96 slots.

| Input | Before | Change |
|---|---|---|
| 9 MB of key-value metadata in a footer | Worker exited: Thrift loads what it skips | Binary values keep a 16 KB prefix |
| IN list of 100,000 strings | Worker exited | Counted at 200 bytes each; refused at admission |
| `format_string` that repeats an argument 5,000 times | Worker exited | Writes off heap |
| 999 regular expressions | 34 MB live; not finished after 40 s | Counted at 32 KB each; refused |
| Scan, 2,000 calls and write of 1,000 columns | 3.5 MB live per task | Counted at 2 KB per leaf; tasks queue |
| CSV records of a million characters | 22 MB live | Text scans count 2.5 MB |
| `[0-7].{30}[a-f]{12}` | 5 MB of DFA states per task | Large repetition counts take a 4 MB lease |

The budgets can all be exhausted together, so the largest heap rose from 36 to 48 MB. That costs nothing until it is
used. Not budgeted: DFA states of patterns that spell out their repetitions.

## Page handles

One worker shuffled 14 GB with 19 MB of live heap. With 22 GB it reached the limit on the page count at 23 MB,
stayed at 235 MB resident, and its tasks were retried as for a full disk. The hot-key workload needs up to 298,000
pages, so the limit rose from 288,000 to 353,000. Removing it needs page handles off the heap, which is not built.

That workload's live heap once reached 33 MB of an old generation of 39. No histogram caught that moment. The likely
cause is the spill file's free ranges, at 104 bytes each in two TreeMaps. In chunks of primitives they cost about 35,
and a histogram every second then saw at most 24 MB.

With the limit lowered to 2,000 pages, the nightly workload at scale 0.08 on two workers reached it 770 times. All 60 jobs
committed and matched DuckDB.

## Coordinators

A concurrent collection every 30 s keeps the heap near the live size: 230 MB resident after ten minutes, against 460.
Footers of stored files expire after five idle minutes. The job history is bounded, but took 55 minutes to fill, so the
soak adds small queries that fill it in its first quarter.

## Soaks that failed

| Run | End |
|---|---|
| 1 | After 16 minutes a client repeated the id of a run that had left the history. The harness did not expect the documented refusal |
| 2 | After 6 minutes a flipped bit made a snapshot's checksum file malformed. The coordinator started without its snapshot and kept its jobs without running them. Fixed in the product |

## Plans

Forty jobs with an IN list of 30,000 strings, 1 MB of SQL each, ended a 256 MB worker with `OutOfMemoryError`. Admission
counted running tasks, but every queued task kept its decoded plan, and every stage its encoded one until its release.

| Option | Assessment |
|---|---|
| The coordinator limits the plans on a worker | Finished stages hold theirs for consumers that could then not be placed. Not built |
| Files | Need cleanup, checksums and direct I/O of their own. Not built |
| Unpinned pages, and a weak reference to the decoded plan | Chosen: all forty commit, with at most 13 MB of live heap |

The first version lost a plan for good if the disk was full at its arrival. A driver now repeats it after any failed attempt.

The same run took the coordinator to 1.4 GB after marking, of 2 GB, with eight planner threads and ten submissions being
parsed. Long statements now share a quarter of the heap, at an estimated 128 bytes per character. That gave 318 MB in the same time.

## The whole cluster in 1 GB

Three coordinators and a 256 MB worker ran the night in 142 s, and then took minutes to export. An export queued eight
4 MB arrays for each of four files and copied each three times. They were humongous objects, for which G1 expands the heap.
Exporting 24 MB rows took a coordinator to 667 MB. It now passes on the 32 KB buffers that it receives, and another
replica continues at the byte that was reached: 221 MB.

In a 1 GB cgroup, one run each on two VMs, the exporting coordinator reached 514 MB before, with 3,500 major faults among
the four processes in 20 s. Afterwards it reached 254 MB with none of its own, and the export ended within 20 s.
