# A coordinator without a leader reported committed jobs as current

Found by `OperatorTasksTest#outlivesTheLossOfCoordinators`. No release had the bug.

- **Symptom:** After the loss of the quorum, the page of a committed job was never marked as stale.
- **Cause:** A committed job is [read without a barrier](../job-cost.md). The barrier had also refused requests to a coordinator without a leader, whose state, including the grants that filter the report, may be arbitrarily old.
- **Fix:** `JobReporter` skips the barrier only while the coordinator has a leader and has caught up with the log.
- **Test:** The test above.
- **Cost:** One call on the event loop for each report.
