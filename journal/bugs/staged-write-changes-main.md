# Staged writes changed main

Found by a model that did not write the code (iceberg-6).

- **Symptom:** Writes under `spark.wap.branch` or `spark.wap.id` went to `main`.
- **Cause:** Unknown settings are accepted.
- **Fix:** Both are refused, as are the table properties that Spark treats as commands.
- **Test:** `IcebergTest#refusesAnOptionThatItWouldIgnoreOrMisread`.
- **Cost:** None.
