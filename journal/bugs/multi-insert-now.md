# The branches of a multi-insert had different values of now()

Found by a model that did not write the code (leads-16).

- **Symptom:** `FROM (SELECT now() AS t) INSERT INTO a SELECT t INSERT INTO b SELECT t` stored two times.
- **Cause:** Each branch is a job, and `now()` was the start of the job.
- **Fix:** A later branch ends with a comment that has its index. In a run, it takes the start of the job that many statements earlier. In a request, whose jobs are separate runs, the comment gets the time itself. The run's submission time would have been simpler, but lies before the `now()` of the script's earlier statements.
- **Test:** `RepeatedEvaluationTest.branchesOfAMultiInsertHaveOneCurrentTimestamp` and `multiInsertOfARunHasOneTimestampAfterThatOfThePrecedingStatement`.
- **Cost:** The comment shows in the text of the job. After `--retry-failed`, the remaining branches have a new time.
- **Failed attempt:** The first marker followed a final `*` without a space, which is a syntax error (ysql-1; `RepeatedEvaluationTest.branchOfAMultiInsertMayEndWithAStar`).
