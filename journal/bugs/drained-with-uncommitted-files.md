# A drained worker held a running job's only files

Found by a model that did not write the code (history-4, operator-3).

- **Symptom:** Two workers were reported as drained and retired; the job then committed files that only they had.
- **Cause:** The report considered attempts, shuffle output and committed files only.
- **Fix:** Heartbeats name the jobs that have written blocks on the worker. Each coordinator forgets a job once its own replica shows its end, and
  checks that set before it counts committed files.
- **Test:** `ReplicaPlacementTest.workerIsNotDrainedWhileItHoldsUncommittedFiles`
- **Cost:** A drain waits for the jobs that have files on the worker.
