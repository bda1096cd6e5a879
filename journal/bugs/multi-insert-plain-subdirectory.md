# A multi-insert into subdirectories of its source path committed only in part

Suspected by a model that did not write the code, and then reproduced.

- **Symptom:** With `/t/p=1`, ``FROM parquet.`/t` INSERT OVERWRITE DIRECTORY '/t/r1' ... INSERT OVERWRITE DIRECTORY '/t/r2' ...`` wrote `r1` and then failed.
  With the path `/t/p=1`, option `basePath` and outputs beneath that path, the second output also had the rows of the first.
- **Cause:** `BranchCheck` assumed that a scan skips plain subdirectories. Each job infers a path's partitions again, and refuses other directories beside them, as Spark does.
  With `basePath`, the location itself is an [inferred partition](multi-insert-partition-subdirectory.md).
- **Fix:** For a partitioned path, or a partitioned table with `basePath`, an output in a plain subdirectory counts as read.
- **Test:** `MultiInsertTest.partitionedPathMustNotContainThePlainOutputOfAnEarlierBranch`.
- **Cost:** The statement is refused before any commit. A table as the source, or outputs whose names start with `_`, avoid that.
