# A leader that was paused or partitioned cancelled every coordinator's queries

Found by a model that did not write the code.

- **Symptom:** After a pause or partition of the leader for 4 s, queries on the other coordinators failed with "The coordinator that ran this query became unreachable".
- **Cause:** The deposed leader had no recent replies, so it took every query for orphaned. `CancelJob` is unconditional, and was forwarded to the new leader.
- **Fix:** `JobDispatcher` cancels a query only while a majority is responsive, and for a silent owner only after 1 s in that state. The last replies of two followers expire up to a heartbeat apart, so the majority alone would not suffice.
- **Test:** `WorkerLossTest.queryOutlivesTheReturnOfACoordinatorDuringAnOutage`.
- **Cost:** The query of a failed coordinator is cancelled 1 s later.
