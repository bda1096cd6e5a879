# A retry repeated a commit whose outcome was unknown

Found by a model that did not write the code (ulake-1).

- **Symptom:** The catalog applied an `INSERT` and became unavailable, and the job timed out with `COMMIT_OUTCOME_UNKNOWN`.
  `run --retry-failed` then inserted the rows again.
- **Cause:** `RetrySelection` knew only committed and uncommitted jobs.
- **Fix:** Every retry of a run with such a job is refused.
- **Failed attempt:** Refusing only the writers of that job's target. A retry without them forgot the job, and the next one repeated it (xlake-9).
- **Not chosen:** Looking for the job's mark in the table. Its absence proves nothing while the request is unfenced, and the intent ends with the job.
- **Test:** `IcebergCommitTest#retryDoesNotRepeatAJobWithAnUnknownOutcome`.
- **Cost:** Such a run needs a person, who checks the table and submits the rest under a new id.
