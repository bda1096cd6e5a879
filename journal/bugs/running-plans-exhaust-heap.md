# The plans of running jobs exhausted the leader's heap

Found by a model that did not write the code.

- **Symptom:** One run of 60 slow jobs, each with a `VALUES` table of 12,000 rows, was within the limit on SQL text of a 256 MB heap, and crashed the leader. 353a5cc7 crashed too.
- **Cause:** A driver keeps its plan, here 14 bytes for each character. `PlanningHeap` covers only the planning, and the backlog counts jobs.
- **Fix:** A job whose SQL and views have 16,384 characters or more reserves 16 bytes for each in `PlanBudget` before it is planned, until it ends. A job above the budget runs alone, and shorter ones never wait.
  Queries and jobs of raised priority have a second budget. Subqueries and jobs with a pending commit never wait, because other jobs wait for them.
- **Test:** `CoordinatorLimitsTest.longJobsTakeTurnsWithTheirPlans`.
- **Rejected:** Measuring the finished plan: 128 jobs are planned at once, so plans would have to be discarded, with their subqueries and claims. Waiting before the admission would change the scheduling of every job.
- **Cost:** With the default heap, 16 jobs of a million characters run at a time, even if the text is a comment. A waiting job counts as running, and long jobs of all queues share the budget.
- **Not counted:** Splits, parameters, and a short text that expands into a large plan.
