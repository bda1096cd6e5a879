# An overwrite keeps the subdirectories of its partitions

Found by a model that did not write the code (vlake-10).

**Status:** fixed for the subdirectories that Hive writes. No fix is possible for others, which is [a documented limit](../../docs/files.md#writes).

- **Symptom:** After `INSERT OVERWRITE ... PARTITION (d = 1)`, a query of the table's path still returns the rows of `d=1/HIVE_UNION_SUBDIR_1`. Spark deletes them.
- **Cause:** An overwrite deletes only the files that its table reads, and a declared partition has only those directly in its directory.
- **Failed attempt:** Deleting them, except for links and the locations of other tables, lost data in three ways and was undone. It emptied a table above the partition (blake-1),
  deleted the output of a job that was listed later (blake-6), and a partition that was rewritten from itself lost the files that it had not read.
  Nothing [proves](../outside-deletions.md) that such files are the table's.
- **Fix:** `HIVE_UNION_SUBDIR_n` directly in a partition is Hive's output for that partition, so its name is the proof, and an overwrite deletes its files.
  If the job's own scan of the table has skipped a subdirectory, the commit is refused instead, which covers the third loss.
- **Why other names have no fix:** `day=1/extra` is the same on disk whether it is a leftover or the data of a job, table or engine that Willow does not know. Deleting it loses the one, and
  keeping it leaves the other. Refusing would stop every table that has another one nested in it, although both give correct rows. The table's own scans never read it.
- **Test:** `DirectoryTableTest#overwriteDeletesTheUnionOutputOfAPartition` and `#partitionWithUnionOutputIsNotRewrittenFromItself`. `#overwriteSparesTheSubdirectoriesThatHaveAnotherOwner` and
  `#overwriteSparesTheSubdirectoriesOfAnEnclosingTable` show what must stay.
