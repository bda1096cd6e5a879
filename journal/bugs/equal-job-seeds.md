# Jobs that started together generated the same uuid() values

Found by a model that did not write the code (execution-1).

- **Symptom:** 1,000 distinct values in 4,000 rows.
- **Cause:** The seed was the start time in milliseconds plus the call's offset.
- **Fix:** It derives from the job's identity, which a new driver computes alike.
- **Test:** `RepeatedEvaluationTest.jobsOfOneRunGenerateDifferentUuids`.
- **Cost:** None.
