# JIT warm-up: an ahead-of-time cache of profiles

## Problem

On 4 workers x 4 cores, the telemetry workload took 17.9 s and 237 CPU s cold, and 9.9 s and 136 CPU s the second
time. In the cold profile, C1 code had 53 s, the compilers 24 s, the interpreter 11 s and first touches of memory 28 s.

The compilation log showed each kernel spending 0.2 to 0.8 s in profiling code, on all cores of a worker at once.
That code counts every call, inlined or not, and all kernels share the counters of the memory accessors.

## Method

8-core VMs, 2 workers x 4 cores, telemetry at scale 0.5, cold, alternating runs. The hosts' speed drifted by 50%
within minutes, so the figure is the workers' user CPU divided by their time in libzstd, which is not compiled
by the JIT. It repeats within about 0.3. C2 code and native code alone come to 4.0.

## Options

| Option | Cost | Kept |
|---|---|---|
| None | 6.99, 7.04 | |
| Accessors inlined into the kernels' bytecode at build time, so that no counter is shared | 6.22, 6.67 | No |
| **JDK 25's ahead-of-time cache, trained on generic queries** | 5.94, 5.84 | Yes |
| The cache, and no uncommon traps | 5.76, 6.09 | No |
| The same, and inlined bytecode | 5.84, 5.97 | No |
| The cache, no uncommon traps, and C2 thresholds about a seventh as high | 6.47, 6.92 | No |

The cache holds linked classes and method profiles, but no machine code and no data. A trained method goes from
lightly instrumented C1 code straight to C2. Bytecode inlining attacks the same cost and adds nothing to it; that
prototype was a throwaway script and was never committed. Coordinators get a cache too, which took their CPU from
6.3 and 6.8 s to 5.0 and 5.7.

Running queries, or initializing every class, when a worker starts would move the compilers' work out of the first
job. That was not built, because it only moves the cost out of a benchmark's timed part.

At scale 1 (`3b76992`, outputs checked), the makespan is 19.1, 20.1 and 18.5 s without the cache, and 17.0, 17.9 and
16.1 s with it.

## What did not help on top of the cache

| Change | Cost | Unchanged, in the same series |
|---|---|---|
| `SkipTier2IfPossible` | 6.82, 6.53 | 5.88, 6.04 |
| A second C2 thread | 5.77, 5.99 | The same |
| Less unrolling and inlining in C2: 2 s less compiling, 4 s more running | 5.79, 5.95 | The same |
| `Tier0ProfileDelayFactor=1` | 5.28 to 6.01 | 5.39 to 5.92 |
| That and `Tier2ProfileDelayFactor=2000` | 5.43 to 5.71 | The same |
| Huge pages for the heap and code | 5.55 to 5.77 | The same |
| `-C1ProfileInlinedCalls` | 4.99 to 6.06 | The same |
| `ProfileMaturityPercentage=0` | 8.01 | 5.83 |

**Wrong guess: training with lower thresholds covers more kernels.** It gave 9.4 to 9.6, with C2 code 2.5 times slower.
C2 judges a profile by the thresholds of the process that uses it, ignores one that is too short, and then calls the
accessors instead of inlining them. So training must use thresholds at least as high as any worker's. Forcing the
accessors inline applies to C1 too, whose code then took 19 s of a nightly run instead of 15.

## Cost

Training takes about 30 s, once per build and JDK, and writes 90 MB.
Willow writes no dictionary-encoded or PLAIN integers, so those decoders are not trained.

## Small workers

**Wrong guess: 34 MB of cache take a third of a small pool.** For that reason workers below 1 GB first ran without it.
But the cache replaces 27 MB of class metadata and symbols, and some profiling code. Mapped without relocation, beside a
fixed pool, a 256 MB worker peaked at 214 MB against 216 MB without it.

Nightly workload at scale 1, 4 workers x 4 cores x 256 MB, idle 16-core machine, alternating runs, outputs not checked.
The coordinators gained their cache in the same commit.

| | Makespan, s | CPU, s | Spilled, GB |
|---|---|---|---|
| Without (`0ca904b`) | 48.1, 46.2, 46.1 | 682, 661, 662 | 16.6 to 17.1 |
| With (`550ff54`) | 43.7, 43.0, 42.0 | 634, 607, 601 | 16.7 to 17.4 |

Not kept, on 8-core VMs at scale 0.5:

| Option | Result |
|---|---|
| Training with a 48 MB pool, to cover spilling | 300 MB workers: telemetry 17.3 and 16.8 s against 17.9 and 18.1, nightly 45.2 and 34.1 s against 43.0 and 33.1 |
| Initializing every class at start, tried after all | 36.3 s against 37.9 s in one pair, with the same total compiler time |
