# The manual misstated when a slow task is duplicated

Found by a model that did not write the code, by reading.

- **Symptom:** The manual promised a second attempt after 3 s. While fewer than half of a stage's tasks have finished, or if the task's minimum memory is large, it starts after 40 s.
- **Cause:** 9c9f3f69 added the longer delay on purpose, and did not update the manual. Without finished siblings a slow worker cannot be told from a long task, and a large copy keeps other tasks from a second worker.
- **Fix:** The manual states both delays. The code is unchanged: the delay costs only time, and a silent worker's attempts restart independently of it.
- **Test:** `ClusterSimulationTest.speculativeAttemptsOvertakeSlowWorker` shows the second attempt. No test checks the delays.
