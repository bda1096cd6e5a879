# An insert-only Hive ACID table returned overwritten rows

Found by a model that did not write the code (files-14).

- **Symptom:** Both `delta_*` and a later `base_*` were read.
- **Cause:** Only `delete_delta_*` was recognized.
- **Fix:** All three are refused.
- **Test:** `HiveConnectorTest.refusesAnInsertOnlyHiveTable`.
- **Cost:** None.

A later find: transaction ids above 7 digits (`base_10000001`) were not recognized, so a compacted table was read as empty. Such a name can also be a date, so it is refused only if the directory has a `bucket_NNNNN`, `_orc_acid_version` or `_metadata_acid` file. Test: `DirectoryConnectorTest.refusesAHiveAcidTableWithLargeTransactionIds`.
