# Weighted queues

## Problem

A 2.6 s job took 30 s behind another team's 16 jobs. It waited in four places: the leader's job limit, the planning backlog, the
task slots, and the workers, which run the lowest rank first. Ordering the slots fairly fixes only the third.

## Options

Only the last was built. The others were rejected by reasoning about the worker's scheduler, not by measurement.

| Option | Why not |
|---|---|
| Divide the slots by weight, and run tasks first-in first-out on workers | A core share then follows slots times task length, and every stage of a small job waits a whole slot queue |
| Virtual finish times as task ranks | Tasks that were placed before the contention have ranks on another scale. Whichever side is later starves, and holds memory |
| Every queue runs its share as preempting tasks | Those fill all cores, so the first queue's tasks that wait on workers never start, and its stages stall |
| The queue of the lowest-ranked job fills the slots | A small job ranks first, so it would be the one to wait for slots |
| **The queue that came first fills the slots; each other runs its share as preempting tasks** | Chosen. Only one queue ever has tasks waiting on workers, so none are overtaken for long. One queue behaves as before |

The preemption is the one that raised priorities already had. The incumbent changes only when it leaves cores idle, because it then has no waiting tasks.
A job's stages are also sized for its queue's share; they used to be sized for one of 129 equal parts.

## Measurements

`bench/faults/operations.py queues --job tenant_reach_h0` and `throughput`, telemetry workload at scale 1, 2 workers x 4 cores x 2 GB on 8 reserved cores of a busy machine.

| Round | Alone, s | Behind the night, same queue | Other queue | Ratio to the mean alone |
|---|---|---|---|---|
| 1 | 3.16, 2.93 | 23.8 | 6.75, 5.52 | 2.2, 1.8 |
| 2 | 2.60, 2.47 | 20.7 | 5.05, 5.95 | 2.0, 2.3 |
| 3, with admission by memory | 3.03, 2.55 | 17.8 | 6.06, 5.48 | 2.2, 2.0 |
| 4, likewise | 2.55, 2.62 | 17.1 | 3.68, 5.69 | 1.4, 2.2 |

Half of the cores give 2.0 for a job that can use all of them. The night and both jobs together took 28.7, 25.3, 22.3 and 20.7 s in one queue, and 23.7, 23.3, 22.5 and 21.2 s in two;
the first figures include the second job running alone after the night. Two full nights took 43.8 s in one queue and 41.4 s in two (one run each).

## A long query before a short one

Ranks are virtual submission times, so an interactive query that had run for an hour kept every core from a later `SELECT 1`. Predictions do not help: a cross join of two ranges is predicted small.

| Option, judged by reasoning | Why not |
|---|---|
| The newest query ranks first | A later long query then blocks an earlier short one |
| The driver restarts a long query's tasks with a later rank | Tasks that cannot end early lose their work |
| The driver sends new ranks | A message to every worker, for what each worker can see by itself |
| **A task of a small stage is boosted until it has run for 1 s** | Chosen: two levels of a feedback queue. Only the worker's tick changes a rank |

In a capped queue that boost did not help, because the long query's tasks filled the cap. Reserving a part of the cap would waste a cap of 1, and ending a long task early
is not always possible. So a queue at its cap may run one more task, of an interactive statement with no running task and under 10 s of CPU time.

## Small jobs beside a flood

The target is twice their time alone at p99. **It is missed for jobs of 50 ms.** One worker with three cores and one coordinator shared four cores of a busy machine.
Three copies of the telemetry night ran in one queue. Another ran a `GROUP BY` of a million rows 200 times in a row, as a `CREATE TABLE AS` of a run and as an interactive query.
The states of jobs and the row counts of queries were checked. Each cell has three rounds, alone and flooded alternately.

| Overflow slots that overtaking tasks may take | Statement | p99 alone, ms | p99 flooded, ms | Ratio |
|---|---|---|---|---|
| Half, rounded up | Job | 86, 83, 103 | 351, 385, 353 | 4.1, 4.6, 3.4 |
| | Query | 105, 118, 65 | 174, 150, 195 | 1.7, 1.3, 3.0 |
| **Half, rounded down** | Job | 162, 64, 69 | 262, 211, 183 | 1.6, 3.3, 2.7 |
| | Query | 79, 66, 60 | 130, 172, 237 | 1.6, 2.6, 4.0 |

The slow jobs had a constant delay of 250 ms, which is the time after which a task without a slot is placed again. The flood's overtaking tasks could take two of the three overflow slots,
and the second queue's share was two as well. The two versions ran one after the other, not alternately.

The median is now 1.7 to 3.2 times that alone. A share of two cores explains 1.5; the rest was not profiled. Equal weights cannot give less than 2 for a job that uses every core of an even number.

### Again, with four cores

`python -m faults.operations small_jobs --workers 1 --worker-cores 4` repeats this with six copies of the nightly workload at scale 0.25. **The target is still missed for jobs.**
The machine had a load of 70 to 190 on 32 cores and shared its disk, so the rows cannot be compared with each other. Outputs were not checked.

| Planners | Statement | p99 alone, ms | p99 flooded, ms | Ratio |
|---|---|---|---|---|
| In order of arrival | Job | 87, 85, 88 | 418, 196, 245 | 4.8, 2.3, 2.8 |
| | Query | 68, 67, 60 | 108, 127, 81 | 1.6, 1.9, 1.4 |
| Queues take turns; later builds, mostly at the highest load | Job | 114, 103, 152, 302 | 672, 966, 471, 545 | 5.9, 9.4, 3.1, 1.8 |
| | Query | 97, 80, 121, 127 | 157, 198, 240, 152 | 1.6, 2.5, 2.0, 1.2 |

In a traced round, the three slowest jobs were the first three after the flood's submission, and spent up to 190 ms outside their stages. A job of another queue could wait behind 128 plans,
so the queues now take turns on the planners. A unit test shows that order, but these runs show no gain, and an idle machine was not available.
Two more rounds without a raised process priority gave 4.0 and 5.0 for jobs. There every step was slow, even the submission at up to 240 ms, mostly in the flood's first seconds: the coordinators lacked CPU time.
In the median of the first trace, each of a job's two stages took 10 to 30 ms longer than its longest task, against 4 to 10 ms alone. That is probably the wait for a preempted task's safe point.

## Limits

A later queue's task that waits for I/O counts against its share.
