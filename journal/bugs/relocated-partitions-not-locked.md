# A partition's own location was neither locked by a drop nor ordered within its table

Found by a model that did not write the code (metastore-9, metastore-15).

| Symptom | Cause | Fix | Test in `HiveMetastoreTest` |
|---|---|---|---|
| `DROP TABLE` deleted a partition outside `--allow-path` | It checked only the table's directory | It checks each relocated partition first | `dropDeletesNoPartitionOutsideTheAllowedPaths` |
| An earlier reader of that directory committed NULL | Only inserts locked relocated partitions | A statement that deletes managed files locks them too | `dropOfAManagedTableFollowsTheReadersOfItsPartitions` |
| A drop deleted a partition that its own run had added, before an earlier reader | It locked only the partitions that the metastore had at submission | It also locks the locations that earlier jobs give the table, across renames | `dropFollowsTheReadersOfAPartitionThatItsRunAdds` |
| A run's final drop preceded a reader of a partition in its directory | The reader followed every writer of a location other than its table's first | It stays before final drops | The same |
| A reader missed an earlier write of its directory through another partition | Locks under one name conflict only by their rows | Such a partition is also locked under a name of its own | `ordersJobsOfPartitionsThatShareADirectory` |

- **Rejected:** Changing `LocationIndex.findAliases`, on which the replay of existing logs depends. A second name for every relocated partition would serialize all jobs of a table whose partitions are in plain subdirectories.
- **Cost:** The drop of a managed table lists its partitions at submission and when it is planned. A table with such a partition outside the allowed paths must be dropped in another engine, or lose that partition first.

## Plain subdirectories

Found by a model that did not write the code.

- **Symptom:** With two partitions in `t/2024/02`, a run that wrote one of them from a reader of `t/2024/01` failed as a dependency cycle. A partition that the run itself added there was not ordered, so its reader stored old rows.
- **Cause:** The first fix gave the writer a second name for the shared directory, which conflicts with every job of the table. It knew only the partitions that the metastore had at submission.
- **Fix:** The writer locks `DIRECTORY/column=value` for each other partition in the directory, including those that earlier jobs of the run add. The lock conflicts only with the jobs of those rows, by the existing rule for partition directories.
- **Rejected:** Adding those partitions to the writer's row scope. A scope has one range for each column, so two words widen it to all rows.
- **Tests:** `ordersJobsOfPartitionsThatShareAPlainSubdirectory`, `sharedPlainSubdirectoryOrdersNoOtherPartition` and `ordersAPartitionThatItsRunAddsToAPlainSubdirectory`.
- **Cost:** A submission that writes such a partition, or one that it gives a location, lists the table's partitions once. A sharing partition whose values no row scope can express makes the write conflict with every job of the table.

## Partitions that unfinished jobs add

Found by a model that did not write the code.

- **Symptom:** A run added `p=3` at the directory `t/p=2`, overwrote `p=2` and read `p=3`. The reader committed the old rows. So it did if a queued job of an earlier run added the partition, or if `p=3` existed and the run added any other partition with a location.
- **Cause:** The locks of a queued job have locations but no values. A default directory had no partition that shared it. And the first of a table's locations was taken for its directory, although each `ADD PARTITION` puts its own first.
- **Fix:** The text of a queued job supplies its partitions, as it does its views. An added partition in the default directory of other rows counts as two that share it, so the existing rule orders them. An alias is chosen from all of the table's locations, in any order. A relative location is resolved beneath the table's.
- **Rejected:** Locking the whole table once any directory is shared. It brings back the false cycle above, and a run that adds each day before it writes it would be serial.
- **Tests:** `ordersAPartitionThatItsRunAddsToADefaultDirectory`, `ordersAPartitionThatAQueuedJobAddsToAPlainSubdirectory`, `ordersAPartitionThatAQueuedJobAddsToADefaultDirectory` and `additionOfAnotherPartitionKeepsTheOrderInASharedDirectory`. `backfillThatAddsItsPartitionsHasIndependentDays` guards the ordinary case.
- **Cost:** If the writer of a shared directory fails, the later jobs of its whole table are skipped, since the log compares locations without rows. A submission parses the queued jobs of its tables that have the word `ADD`. A write of a relocated partition that an unfinished job also names lists the table's partitions once.

## A backfill with locations had quadratic locks

Found by a model that did not write the code.

- **Symptom:** Submitting 800 files, each with `ADD PARTITION ... LOCATION` and an insert of that day, took 37 to 51 s and stalled the coordinator.
- **Cause:** An added partition's location became one of its table's, which every later job locked.
- **Fix:** A location that a table has only through partitions that the run adds is locked by the jobs that may use their rows, and by the `ADD PARTITION` that names it. The submission takes 6.4 s.
- **Tests:** `JobOrderingTest.backfillLocksOnlyTheLocationsOfEachJobsPartition` and `tableLocationStaysLockedIfAPartitionHasItToo`.
- **Open:** Every job still locks the locations of earlier runs' unfinished jobs, since their locks do not tell a partition's location from the table's. A statement on the whole table, such as `MSCK REPAIR` or `DROP PARTITION`, locks all that were added before it.

## A partition at or above its table's directory

Found by a model that did not write the code (v5-lake-1).

- **Symptom:** A run overwrote such a partition, and then inserted into another. Both jobs committed, and the inserted rows were gone.
- **Cause:** The overwrite deletes every default directory, but was ordered only with relocated partitions. The table's own directory never got an alias, and neither did a parent that the run added.
- **Fix:** The overwrite also locks an alias of the table's directory, which conflicts with every job of the table. `NameDefinitions.rootLocations` tells that directory from those of added partitions, so other tables keep their locks.
- **Rejected:** Comparing with all of a table's locations. They include those of added partitions, so a backfill would be serial.
- **Test:** `overwriteOfAPartitionThatContainsItsTableOrdersAllPartitions`.
- **Cost:** Such an overwrite runs alone in its table, and its failure skips the table's later jobs. A run that computes its input, in a later file, from another partition of the table can now be a dependency cycle.
- **Open:** A directory that an unfinished job of an earlier run gives an existing table, by `SET LOCATION`, a rename or a replacement, is not known as the table's own. Found by reading, and reproduced by a model that did not write the code:
  A queued run drops a metastore's table and creates it at another location. A second run adds a partition at that location, overwrites it from a delayed input, and inserts into another partition. The insert commits first, then the overwrite commits and deletes its rows. They stay if the table is created before the second submission.
  A rename was not tried, and a metastore's directory table refuses `SET LOCATION`. No fix was attempted. Test: `HiveMetastoreTest.overwriteAtTheLocationThatAQueuedJobGivesItsTableKeepsALaterInsert`, expected to fail.
