# A multi-insert read its own output beneath an inferred partition

Found by a model that did not write the code (csql-4).

- **Symptom:** ``FROM parquet.`/t` INSERT OVERWRITE DIRECTORY '/t/d=3/a' ... INSERT OVERWRITE DIRECTORY '/t/d=4/a' ...`` stored the first
  output's rows in the second.
- **Cause:** `BranchCheck` assumed that a scan skips every plain subdirectory. An inferred partition has all files beneath it.
- **Fix:** For a path or a table with inferred partitions, an output beneath a partition directory counts as a write to that partition.
- **Test:** `MultiInsertTest.inferredPartitionMustNotContainTheOutputOfAnEarlierBranch` and `branchesMayWriteSubdirectoriesThatTheirSourceSkips`.
- **Cost:** The statement is refused before any commit, unless the later branch's filter excludes the partition.
