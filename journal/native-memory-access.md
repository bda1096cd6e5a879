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
