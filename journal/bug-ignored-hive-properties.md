# Properties and settings of Hive tables were ignored

Found by a model that did not write the code (vlake-6, vlake-10, vlake-11).

**Status:** open for the subdirectories of an overwritten partition

- **Symptom:** A line break split a row despite `serialization.escape.crlf`. The recursive setting omitted subdirectories. A new delimiter made the existing partitions NULL.
- **Cause:** Unknown names have no effect, and a table has one set of serializer properties where Hive has one per partition.
- **Fix:** Line breaks are escaped. Three other properties are refused, as is the change of a delimiter over existing partitions. The recursive setting is common in scripts, so it fails only a scan that skips a subdirectory.
- **Not changed:** `INSERT OVERWRITE` keeps the plain subdirectories of a partition, which Spark deletes. They are not files of the table, so there is no [proof of ownership](outside-deletions.md), and a refusal would break overwrites that work today. `overwriteDeletesTheSubdirectoryOfAPartition` is expected to fail.
- **Test:** In `DirectoryTableTest`: `hiveTextEscapesLineBreaksOnRequest`, `unimplementedHivePropertyIsRefused`, `delimiterOfExistingHivePartitionsCannotChange`, `subdirectoryThatHiveSettingsWouldReadIsRefused`.
- **Cost:** Such statements now fail.
