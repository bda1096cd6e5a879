# Jobs failed on a small worker, or waited for a removed large one

Found by models that did not write the code (acore-1, aops-7, acore-3).

- **Symptom:** A job with rows of 60 MB failed whenever a task landed on the one 256 MB worker. A job that fit only a drained and stopped worker was admitted, and blocked its table.
- **Cause:** `RetryPolicy` took a worker's own limit for an error in the data. Admission counted every worker that had ever registered.
- **Fix:** After such an error the task runs only on larger workers, if one is up and not draining. Admission omits workers that are both drained and down.
  A started job still waits for a drained worker, and says so. Placement by locality now checks the worker's size too.
- **Regression:** A job with a data error waited without end for a larger worker that was lost or had no disk (cops-2). Such workers no longer count, and the wait
  ends after 15 s. See `ClusterSimulationTest.taskWaitsOnlyBrieflyForALargerWorkerThatIsLost`.
- **Second fix:** If the large worker was restarting when the error arrived, the job still failed at once (dcore-1). A worker that was lost within the last 15 s now counts too.
  See `ClusterSimulationTest.taskWaitsBrieflyForALargerWorkerThatWasLostBeforeItsError`.
- **Test:** `ClusterSimulationTest.taskThatExceedsAWorkersLimitMovesToALargerWorker` and `jobThatFitsOnlyAStoppedWorkerIsRefusedIfItWasDrained`.
- **Cost:** On a mixed cluster, a task with an invalid argument runs once for each worker size before its job fails, and 15 s later if a larger worker has just been lost. While the only large worker is drained and restarting, new jobs that need it are refused.
