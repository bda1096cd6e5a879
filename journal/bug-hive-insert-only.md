# An insert-only Hive ACID table returned overwritten rows

Found by a model that did not write the code (files-14).

- **Symptom:** Both `delta_*` and a later `base_*` were read.
- **Cause:** Only `delete_delta_*` was recognized.
- **Fix:** All three are refused.
- **Test:** `HiveConnectorTest.refusesAnInsertOnlyHiveTable`.
- **Cost:** None.
