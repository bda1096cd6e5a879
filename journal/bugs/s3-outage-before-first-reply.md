# An S3 outage before a node's first reply failed jobs

**Status:** open for a job that is first planned during the outage.

Found by a model that did not write the code (dcore-4).

- **Symptom:** An outage of 33 s failed a started job, although `s3.retry-timeout-seconds` is 600.
- **Cause:** A process that has had no reply takes the endpoint for a wrong setting, and stops after six attempts. That included new workers and the driver after a failover.
- **Fix:** A worker always retries until the timeout, because planning has used the endpoint. So does a coordinator once it takes over a planned job with an S3 location.
- **Failed attempt:** The planning of a new Iceberg table sent no request, so a wrong endpoint hung on the workers. Planning now probes the output directory until the endpoint has replied once.
- **Open:** A coordinator without a reply since its start still fails a new job within about a minute, as it must for a wrong endpoint. It also fails an adopted job whose only use of S3 is to read tables of a REST catalog.
- **Rejected:** An S3 table in the catalog does not prove the endpoint, which a restart can change. A fix needs the verified endpoint in the replicated state, which changes the log's format. It was not attempted.
- **Test:** `S3OutageTest`; `S3FileStoreTest#endpointThatHasNeverRepliedFailsQuickly`, and `#outlastsAnOutageBeforeTheFirstReply` (expected to fail).
- **Cost:** If only the workers cannot reach the endpoint, each task attempt takes the whole timeout to fail, where the job used to fail in 30 s (fcore-3). The worker logs the cause, but the job's status lacks it:
  `S3OutageTest#jobNamesTheEndpointThatOnlyItsWorkerCannotReach` is expected to fail.
