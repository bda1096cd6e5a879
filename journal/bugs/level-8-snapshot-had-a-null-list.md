# No snapshot could be written at feature level 8

Found by a model that did not write the code, in the logs of a rolling upgrade under load. It was never released.

- **Symptom:** Until level 9 was active, each snapshot of an upgraded coordinator threw `FeatureLevelException`, and its Raft server stopped and reopened its log.
- **Cause:** A job's written locations were a `@Since(9)` list for which null meant unknown. The codec's absent value of a list is the empty one.
  So null could not be encoded at level 8, and a job of that level would have been decoded as one that wrote nothing.
- **Fix:** The component is a nullable record, `Job.Writes`.
- **Test:** `StateCodecTest.snapshotWithJobsIsWrittenAtLevel8AndHasUnknownWrites`.
- **Cost:** 16 bytes for each committed job that is not yet compressed.
