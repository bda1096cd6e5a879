# Properties and settings of Hive tables were ignored

Found by a model that did not write the code (vlake-6, vlake-10, vlake-11).

- **Symptom:** A line break split a row despite `serialization.escape.crlf`. The recursive setting omitted subdirectories. A new delimiter made the existing partitions NULL.
- **Cause:** Unknown names have no effect, and a table has one set of serializer properties where Hive has one per partition.
- **Fix:** Line breaks are escaped. Three other properties are refused, as is the change of a delimiter over existing partitions. The recursive setting is common in scripts, so it fails only a scan that skips a subdirectory.
- **Test:** In `DirectoryTableTest`: `hiveTextEscapesLineBreaksOnRequest`, `unimplementedHivePropertyIsRefused`, `delimiterOfExistingHivePartitionsCannotChange`, `subdirectoryThatHiveSettingsWouldReadIsRefused`.
- **Cost:** Such statements now fail.
