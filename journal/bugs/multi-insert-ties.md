# The branches of a multi-insert numbered tied rows differently

Found by a model that did not write the code (ordering-17, execution-6).

- **Symptom:** 50 of 100 rows reached both targets, and 50 neither.
- **Cause:** Each branch is a job, which broke ties by the columns that it reads.
- **Fix:** The source, CTEs and views of a multi-insert break ties by all their columns.
- **Test:** `RepeatedEvaluationTest.multiInsertSendsEachTiedRowToOneTarget`.
- **Cost:** Their limits and windows sort all these columns.
