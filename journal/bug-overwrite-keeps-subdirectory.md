# An overwrite keeps the subdirectories of its partitions

Found by a model that did not write the code (vlake-10).

**Status:** open

- **Symptom:** After `INSERT OVERWRITE ... PARTITION (d = 1)`, a query of the table's path still returns the rows of `d=1/HIVE_UNION_SUBDIR_1`. Spark deletes them.
- **Cause:** An overwrite deletes only the files that its table reads, and a declared partition has only those directly in its directory.
- **Failed attempt:** Deleting them, except for links and the locations of other tables, lost data in three ways and was undone. It emptied a table above the partition (blake-1),
  deleted the output of a job that was listed later (blake-6), and a partition that was rewritten from itself lost the files that it had not read.
  Nothing [proves](outside-deletions.md) that such files are the table's.
- **Test:** `DirectoryTableTest#overwriteDeletesTheSubdirectoryOfAPartition` is expected to fail. `#overwriteSparesTheSubdirectoriesThatHaveAnotherOwner` and
  `#overwriteSparesTheSubdirectoriesOfAnEnclosingTable` show what must stay.
