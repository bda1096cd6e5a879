# Continuations: tasks that end early

## Problem

Tasks were sized by input bytes and could not be divided. A table of 1,200 rows that explodes to 600 million ran for
255 s on 1 of 16 cores, `range(3125000000)` was one task, and a drain waited for the longest task.

## What a continuation is

| Option | Verdict |
|---|---|
| New tasks, logged in the stage's layout | A Raft entry for each cut, and map indexes that change under running readers |
| The remaining rows, written as a shuffle | Cannot be recomputed alone: losing it also invalidates the part that finished |
| Ranges of a content hash | Needs no order, but identical rows, which a hot key often has, cannot be divided |
| **A range of row positions** | Chosen. Any attempt can recompute any range |

The driver keeps a tiling of each task's positions, and accepts an output only for a range that has none. That is the
whole fencing. Workers report ranges on adoption, so nothing is logged. Skew splits still name task indexes, and a
reader takes all parts of an index.

A scan's position is (split, row before any filter), because runtime filters depend on timing. Shuffle input has no
reproducible order, so a part sorts it first. The first attempt does not: it is discarded instead, if its work per row
is far above a sort's. So short tasks pay two clock reads per batch and nothing else. Each part also hashes its input in
order. If two hashes differ, as they may when a map with a partial aggregation ran again, the task restarts undivided.
Without that check the simulation commits wrong rows (`IGNORE_ROW_ORDER`).

A batch cannot be stopped halfway through an explode, so the source shrinks its batches to about 20 ms. The first has a
1,024th of the rows, which is a full batch for any large input.

## Wrong guesses

- **Every stage's output is a multiset.** The first 300 random queries with random cuts gave two internal errors and a
  wrong `ntile`: quantiles and window lookup tables are read in the order of their one task. Such stages are not
  divided. The next 1,000 queries matched DuckDB.
- **A result's parts keep their indexes.** A recomputed part can be divided again, so a client now resumes by position.
- **The first batch predicts the rest.** In a cold JVM it took 1.4 s, and a 3-million-row scan became 377 tasks with 31
  CPU seconds. The prediction now takes the lower of the mean and the last rate, after two batches.
- **Any sort order will do.** In key order all rows of a hot key are in one part. Parts now sort by a hash.
- **Idle cores are free.** On 25 hosts, dividing the last wave of 2,000 one-second scans made 4,700 tasks with remote
  reads, and cost 8 s. Wide stages now divide only real stragglers.

A join below an aggregation by the same key is not divisible at all: 47.8 s at 25% busy cores. Always shuffling there
would cost every ordinary join of that shape, so it is a fallback plan, taken when such a task straggles.

## Result

`bench/memory/stragglers.py --workers 2 --scale 1` on 8 reserved cores of a busy machine; single runs without history, with
outputs checked. Busy is the workers' CPU time over the job's time, planning included.

| Job | Seconds | Tasks | Busy |
|---|---|---|---|
| `range` (scale 2) | 4.3 | 121 | 85% |
| `explode` (scale 2) | 10.3 | 34 | 81% |
| `costly_expression` | 4.3 | 29 | 80% |
| `hot_key_join` | 8.2 | 45 | 72% |
| `hot_key_groups` | 11.7 | 67 | 66% |
| `huge_row_group` | 7.2 | 34 | 70% |

The last three miss the target of 80%. Before the better prediction of the rate, `hot_key_join` had 81%, but took 20.7 s
and 860 tasks. A job loses about half a second until its first division, or two with a switch of plans.
The parts of a row group decode the page in which they start, and this file's pages are huge.

## Not built

Sorts, final aggregations and windows have no checkpoint of their state. Their tasks are bounded by the partition size
and the hot-partition fallback instead. A drain does not move shuffle output, and a reader that loses an input still
starts again.
