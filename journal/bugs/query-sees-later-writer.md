# A run's query saw a later DROP or TRUNCATE

Found by a model that did not write the code (iceberg-13).

- **Symptom:** A check of a REST catalog's table failed.
- **Cause:** Commits waited only for earlier readers with a target.
- **Fix:** They also wait for the queries of runs, but not for those that stream to a client.
- **Test:** `IcebergTest#writerDoesNotCommitBeforeAnEarlierJobHasReadTheTable`.
- **Cost:** The writer commits later.
