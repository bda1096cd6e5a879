# Hive tables and views had other rows in Spark and in Willow

Found by a model that did not write the code (metastore-7, 12 to 14, 18, 20, 21). The tests are in `Metastore2Test` unless they name a class.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Each engine read the other's arrays as `[null]` | Hive 2 reads only `colelction.delim` | Both spellings are stored, and Hive 2's prevails | `storesBothSpellingsOfTheCollectionDelimiter` |
| Partitions ignored later `SERDEPROPERTIES` | The table's were omitted, and its parameters prevailed | Spark's order. A write that a new partition would misread is refused | `partitionInheritsOnlyThePropertiesThatItLacks` |
| `SELECT *` lacked new Avro fields | The stored columns were trusted | They follow the schema | `followsTheColumnsOfALaterAvroSchema` |
| Spark's filter on a view's CHAR column matched nothing | The type was not stored | It is | `viewKeepsTheCharTypeOfAColumn` |
| A bound view returned 2 for 2.75 | Every view cast its columns | A bound one only widens them | `viewWithSchemaBindingOnlyWidensAColumn` |
| Spark failed at an emptied partition | The commit deletes empty directories | The metastore's steps create them again, also after a failover | `keepsTheDirectoryOfAnEmptiedPartition` |
| `LIKE` a Hive table gave an unreadable one | Only the statement's syntax counted | The inherited format counts too | `tableLikeAHiveTableIsAHiveTable` |
| Hive's Parquet reader failed at a timestamp | Hive 2 reads only INT96 | A Hive table gets INT96. The writer's name starts with `parquet-mr`, or Hive would take the values for local times | `HiveMetastoreTest.hivesParquetReaderReadsTimestamps` |
| Irregular dates and numbers, `_batch=1`, `separatorchar`, a pattern as a location | Spark's rules instead of Hive's | Hive's rules; the pattern is refused | `OrcAvroTableTest.parsesDelimitedTextAsHiveDoes` |

- **Open (metastore-12):** Timestamps in text differ between the engines by the offset of Spark's JVM, whose zone Hive's serializer uses; Willow uses the session's unless the table has `serialization.timezone`. `textTimestampsDoNotDependOnTheSessionsZone` is expected to fail.
- **Tried and undone:** The hosts' zone as the default. A text file does not state its zone, so values that Willow had stored shifted at the upgrade, and in a mixed cluster an old worker parsed in the session's zone what the new coordinator had formatted in the hosts' (v-formats-1, 2). `OrcAvroTableTest.delimitedTextHasTheSessionsZoneUnlessItsTableNamesOne` guards the default.
- **Cost:** INT96 has no statistics, so a filter on such a column skips no row groups, as in Spark's files.
- **Why no default is right:** `LazyTimestamp` parses into, and prints from, `java.sql.Timestamp`, which uses the zone of its JVM. Neither the file nor the metastore records that zone, so Willow can only be told it, by the session's zone or `serialization.timezone`. Recording a zone in each new table would make Willow's sessions agree, but only by a guess. The creator's zone breaks later sessions that have Spark's, and the hosts' zone breaks a cluster whose sessions all set Spark's. Both give Spark's rows today.
