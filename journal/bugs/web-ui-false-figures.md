# The web UI and the status mislead the operator

Found by a model that did not write the code (web-1 to web-10), in Chromium. The last row was a known issue.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A revoked token shows "does not answer" and a recurring prompt | The API's 401 had a challenge, so the fetch waited for the prompt | No challenge for the page's requests. The page keeps the first error | `UserPageTest` |
| A capped queue's jobs blame other jobs, or have no reason. A cap on `default` is hidden | The reason ignored caps, jobs that had run a task before, and waits for a shared stage | Each has its reason | `RunControlTest.waitReasonNamesTheCapAndEndsWithTheJob`, `OperatorTasksTest.showsErrorsBesideALongNameAndTheCapOfTheDefaultQueue` |
| A missing date shifts the comparison of later jobs | Jobs were paired by position | Equal names are paired first, also for the estimate | `HistoryTest.missingDateIsTheRemovedJob` |
| A retry lowers a run's spilled bytes | The workers' count began again | It carries over | `WorkerTelemetryTest.retriedRunKeepsTheSpillOfItsEarlierAttempt` |
| A hot key flattens the memory chart, and "Task peak" exceeds the worker | The axis followed the prediction. The peak is the estimated need | The prediction is clipped at 1.25 times the limit, and the column is named for the need | `OperatorTasksTest.clipsAPredictionFarAboveTheLimit` |
| A running job has less CPU time than its stage, and no skew | Only stages counted running tasks, and not for the skew | The job's page adds them, and the longest one counts for the skew | `OperatorTasksTest.findsAStragglerAndCancelsJobsOfAFullCluster`, `RecentTaskListsTest.runningStragglerCountsForTheSkew` |
| A cancelled job's tasks "wait" | The final statistics counted its pending tasks | An ended job has no wait reason | `RunControlTest.waitReasonNamesTheCapAndEndsWithTheJob` |
| The banner links to coordinators that are down | No filter | They are omitted | `OperatorTasksTest.outlivesTheLossOfCoordinators` |
| A long name hides the errors | Names did not wrap | They wrap | `OperatorTasksTest.showsErrorsBesideALongNameAndTheCapOfTheDefaultQueue` |
| Going back loses the filter and order | Each visit had a new state | The state is kept by address | `OperatorTasksTest.keepsTheFilterAndOrderAfterGoingBack` |
| A worker that is suspended after two failures is simply `up` | Only the log had the reason | It is the worker's wait reason, as is a slow link | `RecomputationSimulationTest.suspensionOfAFlappingWorkerHasAReason` |

- **Failed attempt:** Omitting the challenge only for requests with credentials. Chromium forgets them after any 401, so the next refresh prompted again.
- **Limits:** Lists of jobs and runs count only finished tasks, since asking the workers for each job is too costly. An earlier attempt's spill after its tasks' ends is kept for the last 64 runs, and not across a restart.
- **Cost:** `job show` and `EXPLAIN ANALYZE` say "peak need of a task" instead of "task peak". No format changes.
