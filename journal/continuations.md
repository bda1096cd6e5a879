# Continuations: tasks that end early

## Problem

Tasks were sized by input bytes and could not be divided. A table of 1,200 rows that explodes to 600 million ran for
255 s on 1 of 16 cores, `range(3125000000)` was one task, and a drain waited for the longest task. A first design divided
scans, but no sort, aggregation or window, and its checkpoints stayed on the worker that might die.

## What a continuation is

| Option | Verdict |
|---|---|
| New tasks, logged in the stage's layout | A Raft entry for each cut, and map indexes that change under running readers |
| Ranges of a content hash | Needs no order, but identical rows, which a hot key often has, cannot be divided |
| **A range of row positions** | Chosen. Any attempt can recompute any range |

The driver keeps a tiling of each task's positions, and accepts an output only for a range that has none. That is the
whole fencing. Workers report ranges on adoption, so nothing is logged. A scan's position is (split, row before any
filter), because runtime filters depend on timing. A batch cannot stop halfway through an explode, so sources shrink
their batches to about 20 ms.

## Stateful operators

| Option | Verdict |
|---|---|
| Each part sorts the shuffle input by a hash | The first design. Each part repeats everything below the last stateful operator |
| Each operator saves and restores its state | Not built: code in every operator and window function, and the task stays on one core |
| Each part filters the whole input by a key range | Not built: an estimated 12 ns a row for each part, 40% of a large sort in 12 parts |
| A fallback plan with more shuffles | Was built for a join below an aggregation. It discarded the stage's finished tasks. Removed in 7f1f352e |
| **Phases** | Chosen |

`PhasePlanner` cuts the task's tree below each stateful operator. An aggregation becomes a partial and a final step, a
sort becomes a sample, a range partitioning and a sort of each range, and a join partitions both inputs again. So the
state is ordinary shuffle output, and operators need no code for it. Intermediate phases have negative positions in the same
tiling, so fencing and adoption are unchanged.

Stored rows have a reproducible order, which gives them positions without a sort. Recomputed rows may not, so each part
reports a fingerprint of the attempts that it read, and displaces the parts of its phase that have another. Without that check the
simulation commits wrong rows (`IGNORE_ROW_ORDER`).

A part of a window reads the sorted rows from their start, and evaluates only its own. The first attempt runs the whole
tree and only times its batches. It is discarded once it is predicted to be long, usually within 0.2 to 2 s.

**Copies.** Once a task has worked for 30 s, its shuffle outputs get a second holder in another failure domain, byte for
byte and with their writer's dictionary. A task that decodes and writes them again would need no new transfer, but an estimated
40 ns a row. A drain uses the same copies. A phase is freed only when the outputs that replace it have theirs.

## Wrong guesses

- **Every stage's output is a multiset.** Quantiles and window lookup tables are read in the order of their one task, so
  their last phase has one part.
- **The first batch predicts the rest.** In a cold JVM it took 1.4 s, and a 3-million-row scan became 377 tasks. The
  prediction takes the lower of the mean and the last rate.
- **Idle cores are free.** On 25 hosts, dividing the last wave of 2,000 one-second scans cost 8 s. Wide stages divide only
  real stragglers.
- **The wall clock measures a row's cost.** On those hosts, reducers that waited for a core became 80 to 170 parts, and a sort
  took 38 s instead of 31. A decision is now confirmed with the task's time on a core.
- **A partial step can stand for a single one.** It gave up combining 820,000 groups, stored billions of joined rows
  and filled the disk. In a phase it now grows until memory is refused.
- **Phases are cheap for cheap rows.** A window over 67 million rows took 80 s and 131 task seconds instead of 58 and 73, because each
  part spools the partition again. At twice the size the parts filled a 24 GB disk. Such a task is now divided only above
  three minutes; the same job then took 40 s against 43 whole. On a full disk fewer parts run, and at last the whole task.
  Windows with a percentile or a distinct count are never divided: `median_moving` had gone from 0.55 to 5.2 s.
- **A table file needs only one repair.** The second kill in a job lost every file that the first had touched.
- **A drain waits only for its own tasks.** One took 145 s, presumably for a reader that hardly got a core. An attempt that has waited
  ten times as long as it has run is now handed back.
- **A copy is as good as its source.** One with freed partitions was promoted and copied for ever.

## Stragglers

`memory.stragglers --workers 2` on a virtual machine of 8 cores, without history and with checked outputs. Busy is the workers'
CPU time over the job's time, planning included. Each step is one run at scale 1, on top of those above it.

| Change | `hot_key_join` | `hot_key_groups` | `huge_row_group` |
|---|---|---|---|
| Phases | 61% | 62% | 78% |
| Parts that run as predicted are not duplicated | 58% | 53% | 84% |
| A segment starts with 16 rows, where 2,048 took 1.2 s. Parts wait at the driver for a core, and get ever smaller | 60% | 60% | 81% |
| Rows beyond the estimate, which was 10% low, can be divided | 54% | 79% | 84% |
| The mean that defines a straggler excludes that straggler's parts | 80% | 84% | |

Timelines of the attempts found each cause. In the third and fourth rows one last part ran alone for over 2 s.
Three runs at scale 2, against a target of 80%; the former figures are single runs on a busy machine:

| Job | Seconds | Busy | Before |
|---|---|---|---|
| `range` | 2.7 to 3.9 | 87, 91, 91% | 85% |
| `explode` | 7.0 to 8.7 | 85, 83, 84% | 81% |
| `costly_expression` | 4.9 to 5.4 | 90, 89, 92% | 80% |
| `hot_key_join` | 8.1 to 8.7 | 85, 87, 87% | 72% |
| `hot_key_groups` | 10.5 to 11.9 | 87, 88, 87% | 66% |
| `huge_row_group` | 6.4 to 7.3 | 86, 85, 84% | 70% |

At scale 1, `explode` had 77 to 82%. More than 8 cores were not measured.

## Tasks of ten minutes

`memory.long_tasks` runs a hot window, a hot join into 820,000 groups, and a sort of 100 million rows at once, on three
workers of one core. Whole, each has a task of 513 to 672 s. The workers share a virtual machine, so each is a failure domain. Each
pair ran on its own machine, whose processors vary, and on a build between bfcabf4b and 740dd3c6. Outputs were equal in all modes of a seed.

| Pair | Task seconds, whole | With checkpoints | Cost; target 7% | Makespan, s |
|---|---|---|---|---|
| 1 | 1,741 | 1,841 | 5.7% | 678, then 646 |
| 2 | 1,699 | 1,858 | 9.4% | 680, then 627 |
| 3 | 1,751 | 1,846 | 5.4% | 1,081, then 609 |

The processes used another 30 to 70 s outside tasks, which includes the copies. One job's cost ranged from -7% to 35% between pairs, so the
machines' noise exceeds the effect. The cost was not profiled. Each part of the window spools its partition, and each of the
aggregation builds all groups again.

**Kills**, two runs with one every 90 s. The driver knows only how long ago an attempt on a dead worker started, so its figures are upper bounds that
include waiting for a core. Summed over a long task's parts they were at most 43 s in 12 of 14 kills, and 79 and 84 s in the other two, so the
target of 60 s is not proven. Short scans that had waited behind other jobs showed up to 137 s. A run with seven kills took 643 s, against 646 s
without on the same machine and an earlier build.

**Drains**, each followed by a kill. None of 15 lost an output. In the run that logged it exactly, no attempt that was handed back had worked for a second. Nine took 2 to 3 s, four 37 to 56 s, and
two missed the 60 s with 68 and 84 s. The likely cause, not confirmed, is a part of a later job that is asked to end but gets no core.
Giving it precedence is the next thing to try.

| Drain | Time |
|---|---|
| Wait for all readers of the moved outputs | About 30 s each, in `LongTaskTest` |
| Ask those readers to end early | 3 to 9 s, and once 145 s, in seven drains |
| Hand back attempts that hardly get a core | As above |

## Short tasks

The nightly jobs at scale 0.15 on two workers of 4 cores, in four alternating pairs of fresh clusters. The third night took
44.2, 35.2, 42.2 and 42.2 CPU seconds with `worker.checkpoint.interval-seconds=0`, and 41.8, 34.1, 42.6 and 37.1 with the
default. No task was divided, and the cost is below the noise.

## Checks

With `worker.checkpoint.random=true`: `EarlyEndTest` compares the bits of 18 queries with undivided runs, 3,300 random
queries matched DuckDB, and `faults.run` with 14 faults each on the nightly and the edge case jobs (seeds 1701 and 1702) had no
violation. The simulation models phases, copies and drains, and catches a repeated row, a dropped row and an ignored
fingerprint. `PhaseInputTest` and `LongPauseTest` cover a lost source and a long pause; the latter fakes the pause's length.

## Not built

- A window part that spools only the rows that its frames reach. It would remove most of the cost for cheap rows.
- Division of one key in a full, right or build-side join, of the work below a `LIMIT`, and of the partitions that a join has spilled.
- A first attempt that loses an input starts again. Only a part keeps what it has read, and in the first phase only whole maps.
