# An endless query starves later jobs

Found by a model that did not write the code (N47), in a review of two tests that had been changed to submit an urgent job.

- **Symptom:** Beside a cross join of priority 10, a job of 1,000 rows used 0.04 s of CPU time in 30 s on two workers of 2 cores, and waited for a core throughout.
- **Cause:** Three places preferred the earlier rank without a bound.
  1. A worker rotates a core after each quantum, but the task that had just yielded preempted its successor at that one's first safe point.
  2. A job with more tasks than the cluster has slots took each slot that became free.
  3. A task that was queued on a worker was overtaken by each new task of that job.
- **Fix:**
  1. The successor keeps a tenth of a quantum, also across waits for I/O (`TaskScheduler.rotateCore`).
  2. Every 5 s, the job that has waited longest behind another run starts one boosted task (`StarvationDetector`).
  3. Every 10 s, a worker boosts the task that has been queued longest behind a higher priority class (`TaskTable.boostStarvedTask`).
- **Result:** The same job commits in 6 s, including the client's start. One run, on an overloaded machine.
- **Failed attempt:** Rule 2 first waited for a free slot. Those of long tasks free only at a checkpoint, so a job of two stages took 69 s. It now also uses the overflow slots of small stages.
- **Regressions:** A second model found that a starved task took the only overflow slot of a one-core worker, and passed an urgent job at a queue's cap. Such a worker now has two overflow slots, and no job passes the first in rank if that has no task either
  (`TaskPlacementTest.overtakingTasksLeaveRoomForAnUrgentOneOnOneCore`, `StarvationDetectorTest.noJobPassesAnUrgentOneThatHasNoTaskEither`).
- **Rejected without a trial:** Ageing every rank. Jobs of one night wait for minutes by design, and would all hold memory at once.
- **Test:** `QueryIsolationTest.appendLeavesAPlannedQueryRunning` and `PlannerLoadTest.fileQueryOfALongDeleteDelaysNoOtherLongStatement` submit ordinary jobs again.
  `RunControlTest.ordinaryJobCommitsBesideAnEndlessJobOfAHigherPriority`, `StarvationDetectorTest`, and `VictimSchedulingTest.laterTaskKeepsTheCoreForPartOfAQuantumDespiteWaits` and `queuedTaskStartsAlthoughShortTasksOfAHigherPriorityNeverEnd`.
- **Cost:** Tasks of over a second leave up to a tenth of their cores to later jobs, and an urgent task can wait 0.1 s longer for one. A starved job progresses slowly: by one task in 5 s if no slot is free.

## Single nights are no slower

32 otherwise idle but noisy cores, three alternating runs with new seeds and checked outputs: `speed.nights --size 0.1`, `memory.density --size-divisor 4` and `speed.latency`. Each night is one run, so the rules between runs do not apply.

| | 353a5cc7 | 44a751f4 |
|---|---|---|
| nightly, s | 8.0, 7.7, 7.3 | 6.8, 6.7, 8.5 |
| telemetry, s | 4.9, 5.1, 4.9 | 3.9, 4.0, 4.1 |
| payments, s | 7.6, 6.7, 7.0 | 6.6, 6.0, 6.5 |
| Density, s | 13.9, 15.5, 14.3 | 14.5, 13.2, 11.9 |
| A small job, median and p99 in ms | 59, 45, 42; 90, 60, 60 | 41, 38, 40; 60, 70, 70 |
