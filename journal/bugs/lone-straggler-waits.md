# A slow task of a small stage is duplicated only after 40 s

Found by a model that did not write the code (dcore-2).

- **Status:** open. No fix was built. It costs only time.
- **Symptom:** The manual promised a second attempt after 3 s and four times the prediction. A stage's only task, which waited for one slow S3 read, got none for 40 s.
- **Cause:** Since 9c9f3f69 the minimum is 40 s while fewer than half of a stage's tasks have finished, or if the task's minimum memory is large. Without finished siblings a slow worker cannot be told from a long task, and a large copy keeps other tasks from a second worker. The manual now states this.
- **Left to try:** Keep 3 s if an earlier run has measured the stage. A minimum of 3 s for all passes the test, but duplicates every long task that was underestimated; that needs measurements of nights under memory pressure.
- **Test:** `SpeculationSimulationTest.onlyTaskOfAStageIsDuplicatedWithinFifteenSeconds` is expected to fail.
