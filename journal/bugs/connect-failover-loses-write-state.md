# After a failover, a PySpark write lost its metrics and tags, and a query was not repeated

Found by a model that did not write the code, with kills and pauses of a session's coordinator. All three were in 353a5cc7 too.

| Symptom | Cause | Fix |
|---|---|---|
| A write committed, but its `Observation` was empty | The metrics were only in the dead coordinator's `PlanExecutor` | They are saved in the session before the submission. A later copy of the request keeps them, since it may observe the write's own rows |
| `interruptTag` returned `[]`, and the write committed | The resumed operation had no tags. Until its client reattached, the coordinator did not know the write at all | The session records each unfinished write with its tags. An interrupt and `spark.stop()` first resume those writes |
| `collect()` failed with "became unreachable" after a pause of 6 s, before any row | The result's stream wrapped the `UNAVAILABLE` error in an `IOException`, which became `INTERNAL` | `RpcException.fromFailure` uses the wrapped error |

- **Format:** Two more `SessionRecords`, which 353a5cc7 keeps as settings without an effect. A write that such a coordinator submits or resumes behaves as before.
- **Cost:** Each write saves the session once more, and a reattachment elsewhere or an interrupt reads it. A session keeps 64 KB of metrics, and evicts those of finished writes first.
- **Rejected:** Computing the metrics again, which can see the written rows. Recording only tagged writes, which `interruptAll` would miss before the reattachment.
- **Tests:** `ConnectFailoverTest.resumedWritesKeepTheirMetricsAndTags`, `ConnectSessionTest.queryWhoseResultBecomesUnavailableIsRetried`.
