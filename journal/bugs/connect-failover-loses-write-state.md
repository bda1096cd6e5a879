# After a failover, a PySpark write lost its metrics and tags, and a query was not repeated

Found by a model that did not write the code, with kills and pauses of a session's coordinator. All three were in 353a5cc7 too.

| Symptom | Cause | Fix |
|---|---|---|
| A write committed, but its `Observation` was empty | The metrics were only in the dead coordinator's `PlanExecutor` | They are saved in the session before the submission. A later copy of the request keeps them, since it may observe the write's own rows |
| `interruptTag` returned `[]`, and the write committed | The resumed operation had no tags. Until its client reattached, the coordinator did not know the write at all | The session records each unfinished write that has tags or metrics. An interrupt and `spark.stop()` first resume those writes |
| `collect()` failed with "became unreachable" after a pause of 6 s, before any row | The result's stream wrapped the `UNAVAILABLE` error in an `IOException`, which became `INTERNAL` | `RpcException.fromFailure` uses the wrapped error |

- **Format:** Two more `SessionRecords`, which 353a5cc7 keeps as settings without an effect. A write that such a coordinator submits or resumes behaves as before.
- **Cost:** Each write with tags or metrics saves the session once more, and a reattachment elsewhere or an interrupt reads it. A session keeps 64 KB of metrics, and evicts those of finished writes first.
- **Rejected:** Computing the metrics again, which can see the written rows.
- **Undone:** Recording every write. A model that did not write the code showed that 32 writes on 16 threads then took 17 s beside an unrelated view of 6 MB (1.7 s in 353a5cc7), since each replicates the whole session under its lock. Within 2 KB of the session's limit of 8 MB, the 36th write was refused. Test: `ConnectSessionTest.onlyAWriteWithTagsOrMetricsSavesTheSession`.
- **Tests:** `ConnectFailoverTest.resumedWritesKeepTheirMetricsAndTags`, `ConnectSessionTest.queryWhoseResultBecomesUnavailableIsRetried`.

## Open

Each has a test in `ConnectSessionTest` that is expected to fail. All need records that are replicated with the write's job instead of the session.

| Symptom | Cause | Test |
|---|---|---|
| Of 12 queued writes with 200 metrics each, five had an empty `Observation` after a failover | The limit of 64 KB also evicts the metrics of unfinished writes. A refusal would stop writes that work without a fault, and an error after the commit would invite a second write | `unfinishedWritesKeepLargeMetrics` |
| Writes with tags or metrics are slow in a large session, and refused in a nearly full one | Each saves the session, with more records | `fullSessionAcceptsWritesWithTags` |
| `interruptAll` and `spark.stop()` on another coordinator miss a write without tags or metrics until its client has reattached, as in 353a5cc7 | The session has no record of it | `anotherCoordinatorFindsAWriteWithoutTagsToInterrupt` |
