# The plans of running jobs exhaust the leader's heap

Found by a model that did not write the code.

- **Status:** open. The fix in a4dbb1e5 was undone.
- **Symptom:** One run of 60 slow jobs, each with a `VALUES` table of 12,000 rows, was within the limit on SQL text of a 256 MB heap, and crashed the leader. 353a5cc7 crashes too.
- **Cause:** A driver keeps its plan, here 14 bytes for each character. `PlanningHeap` covers only the planning, and the backlog counts jobs.
- **Failed attempt:** A job of 16,384 characters or more reserved 16 bytes for each, out of an eighth of the heap, from before its planning to its end. The heap then ended at 91 of 256 MB. But a second model found:
  - A deadlock. A job that waited for the budget counted as running, and writers that held the budget waited in their commits for such readers. One failover caused it too.
  - Jobs of a capped queue held the budget, so other queues and queries waited for over a minute.
- **To try:** Count those bytes before the admission, for each queue, so that a waiting job is not running.
- **Test:** None. Only the crash of a coordinator with a small heap shows it, after about four minutes.
