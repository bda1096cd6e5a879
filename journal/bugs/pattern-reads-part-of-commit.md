# A path pattern read part of a commit

Found by a model that did not write the code.

- **Symptom:** ``csv.`dir/*.csv` `` saw some files of a commit that was being published.
- **Cause:** The pattern matched neither the commit's marker nor its log.
- **Fix:** The log of the directory above the first wildcard is applied before the listing and checked after it. A marker in any listed directory has the job planned again.
- **Test:** `DirectoryTableTest.patternDoesNotReadPartOfACommit`.
- **Cost:** Three more requests for each pattern.
