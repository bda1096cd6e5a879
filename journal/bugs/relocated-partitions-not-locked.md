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
- **What remains:** A partition that a queued job of an earlier run adds, because the log has its location but not its values (`ordersAPartitionThatAQueuedJobAddsToAPlainSubdirectory`).
