# Off-heap access: Unsafe or MemorySegment

## Problem

Every kernel reads and writes the pool through `NativeMemory`. The design proposed one
`MemorySegment`, which an earlier warm microbenchmark found as fast as a heap array. Workers, though,
start cold, compile with two threads and have a 24 MB compiler limit.

## Options

`jdk.internal.misc.Unsafe` was chosen before measuring. To check it, the twelve scalar accessors were
replaced by `get` and `set` on a static final `MemorySegment.NULL.reinterpret(Long.MAX_VALUE)`, with
everything else unchanged. Nightly workload at scale 0.5, 2 workers x 4 cores x 8 GB on an 8-core VM,
cold JIT, one run each, back to back:

| Accessors | Makespan | CPU |
|---|---|---|
| `jdk.internal.misc.Unsafe` | 42.9 s | 318 s |
| Global `MemorySegment` | 90.3 s | 694 s |

The comparison favors Unsafe: the worker's JIT flags (late C2, `InlineSmallCode=800`) were tuned with
it, and were not retuned. The likely cause is that a segment access is a deep chain of var handle calls
that is cheap only when C2 inlines all of it, while an Unsafe access is an intrinsic even in C1. The slow
run was not profiled, and compiler memory was not compared.

## Decision

Unsafe, at the price of one `--add-exports` flag. A global segment checks no useful bounds either, so no
safety is lost. `sun.misc.Unsafe` was not tried, because its memory access is deprecated for removal.

## Checking the bounds

An earlier, discarded build with bounds checks had reported three hits in the Parquet writer's `PagedBytes`. Neither its
checker nor its stack traces were kept. `git apply bench/bounds_checks.patch` adds a new one. It records for each 4 KB of
the pool which pinned block it belongs to, and prints each call site that leaves its block or touches an unpinned one.
A deliberate access after an unpin in `PagedBytes` was reported in every run.

| Run | Other reports |
|---|---|
| The Parquet tests: 1.1 billion checks | None |
| 20,000 fuzz seeds for each Parquet and text case | None |
| The nightly workload at scale 0.08 on two 256 MB workers, with 1,179 retries: 50 billion checks | None |
| `TextFuzzTest` with 15,000 cases on a 256 MB worker, and 5,000 seeds of the Parquet and text cases | None |

That excludes the 1.5 GB views that `RangeChecksum` caches, which the patch now exempts. Reading the code agrees:
`PagedBytes` clamps each copy to one page that it has just pinned, and the writer's other operands are pinned for its lifetime.

The old hits were thus probably that checker's own, but this is not proven. **Wrong guess:** that it marked a page invalid
at the end of a spill write although a pin had arrived meanwhile. With that fault added, `ParquetCopyTest` still reports nothing.
The checker does not see overruns within a block, nor accesses by native codecs.
