# Typed OpenCSV columns, renamed directories, and smaller faults of metastore tables

- **Status:** fixed, except for `MSCK REPAIR TABLE ... DROP PARTITIONS`

Found by a model that did not write the code (metastore-1, 17, 22).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An INT column of `OpenCSVSerde` returned its text's length | The reader wrote strings into vectors of the declared type | Each column is a STRING, as in Spark. Such a partition of a typed table is refused | `Metastore2Test.readsEachColumnOfOpenCsvAsAString` |
| A query counted part of an HDFS directory during its rename | A missing later page ended the listing | It is an I/O error | `HdfsFileStoreTest.listingFailsIfItsDirectoryDisappearsBetweenTwoPages` |
| A job read a table as empty during Spark's rename | A missing directory, or table, has no files or partitions | The entry is read again after the partitions, and after a managed table's files | `MetastoreReleaseFixture.failsAScanOfATableThatAnotherProgramRenames` |
| An overwriting `saveAsTable` worked only once | Only Iceberg tables could be replaced | With an unchanged definition it is an overwrite | `MetastoreReleaseFixture.replacesATableByOneWithTheSameDefinition` |
| Willow wrote `Day=`, Spark `day=`, and Willow then refused its own partitions | Spark writes text and Avro tables through Hive | Willow starts those in lower case too | `Metastore2Test.namesTheDirectoriesOfAHiveTextTableInLowerCase` |
| `SYNC PARTITIONS` dropped nothing | The mode was ignored | It is refused if it would have to drop one | `Metastore2Test.refusesToSyncAPartitionWithoutADirectory` |
| A table in Willow's own catalog silently hid the metastore's (N27) | The first catalog with the name won | Its use is refused. A metastore that fails, or has a lookup older than 3 s, skips the check: a tester's outage, and then a paused metastore, had stopped the jobs on Willow's own tables | `Metastore2Test.refusesANameThatBothCatalogsHave`, `ownTableIsReadWhileTheMetastoreDoesNotAnswer` |
| A commit never ended if it emptied a partition with an HDFS snapshot | The refusal to delete the directory counted as an outage | The empty directory stays, and the error is permanent | `HdfsFileStoreTest.keepsADirectoryThatHasASnapshot` |

- **Cost:** One or two lookups for each scan. With a metastore as the default catalog, each table of Willow's own costs one too.
- **Not done:** A replacement with another definition would be a drop and a creation, and a failure between them would lose the table.
- **Open:** `DROP PARTITIONS` starts no job (`Metastore2Test.repairDropsAPartitionWithoutADirectory`).
- **Tried and undone:** Both modes dropped the partitions without a directory, in a job without a write number, since a new kind of write [renumbers a repeated script](script-renumbered-by-upgrade.md). A model that did not write the code found three faults (v4-lake-1 to 3), each worse than an empty partition that stays registered:
  - The repair held no lock on relocated partitions, so it dropped one whose directory an earlier job of its run was about to write.
  - `SYNC PARTITIONS` dropped a partition whose directory had moved into the table, and did not add it again. Spark drops first; `FileCommit` adds first.
  - The previous release stores the statement as a prefix of the next jobs' text, so those jobs failed after an upgrade. Making it a job needs a new `SemanticsVersion`.
