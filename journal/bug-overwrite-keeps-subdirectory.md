# An overwrite kept the subdirectories of its partitions

Found by a model that did not write the code (vlake-10).

- **Symptom:** After `INSERT OVERWRITE ... PARTITION (d = 1)`, a query of the table's path still returned the rows of `d=1/HIVE_UNION_SUBDIR_1`. Spark deletes them.
- **Cause:** An overwrite deleted only the files that its table reads, and a declared partition has only those directly in its directory.
- **Fix:** The statement names the partition, so `ReplacedSubdirectories` adds the visible files beneath it to the commit. It spares what has another owner:
  a linked directory, the location of another table or partition, a stream's output, and an Iceberg, Delta Lake, Hudi or Hive ACID table.
- **Failed attempt:** The first fix deleted the files of a table whose location is at or above the partition (blake-1; `overwriteSparesTheSubdirectoriesOfAnEnclosingTable`).
  Any such table now keeps the subdirectories, unless it has the same location and partition columns. A directory such as `hour=1` always stays.
- **Not changed:** Spark also deletes every subdirectory of an unpartitioned table. Only `HIVE_UNION_SUBDIR_n` is known to be the table's, so the others stay;
  neither engine reads them without a recursive option.
- **Test:** In `DirectoryTableTest`: `overwriteDeletesTheSubdirectoryOfAPartition`, `overwriteSparesTheSubdirectoriesThatHaveAnotherOwner`,
  `overwriteOfAnUnpartitionedTableDeletesOnlyHivesSubdirectories`.
- **Cost:** Files that an earlier release kept are now deleted. Each such directory is listed twice.
