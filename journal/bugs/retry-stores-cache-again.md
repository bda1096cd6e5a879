# A retry ran a committed CACHE TABLE again

Found by a model that did not write the code.

- **Symptom:** A file cached old rows to archive them, its `INSERT` failed, and a later file overwrote the source. The retry archived the new rows. A retry whose committed reader had been removed from the file also computed its batch again.
- **Cause:** A job that stores a cache counted as committed only if the next statement of the new file did. But its commit had already released the later writers of its source.
- **Fix:** `CacheJobMatcher` also matches a committed job with the same hidden table and statement, if it committed after each earlier statement of the file that writes one of its inputs. A job that would store the view again is refused once a later job has read the rows or written their source.
- **First attempt:** It kept every matched job. A tester showed that a retry then never saw a repaired source, and relied on rows that had been freed. A job is now kept only if a later job has read its rows or written its source.
- **Rejected:** Matching by occurrence alone. A refresh that only the first attempt needed would pass for a later one.
- **Test:** `CachedViewTest.retryKeepsTheRowsOfACacheWhoseSourceALaterFileHasReplaced` and `editedRetryStoresTheRowsAgainOnlyIfNoJobHasUsedThem`.
- **Cost:** Such a retry is refused after an edit of a session statement up to `CACHE TABLE`, which renames the hidden table. It knows only the writers of its own run.

## Two gaps of that fix

Found by a model that did not write the code.

| Symptom | Cause | Fix |
|---|---|---|
| A later file overwrote the cached table's directory by its path. The retry stored the new files, and the batch was lost | A finished job has no location locks, so only equal names or two paths matched | The locks come from the retry's own jobs, which are ordered before they are selected. A writer whose table the run has since dropped has the location of its definition in the run. Without one, or if the retry lacks the writer, it may have written any location, and the retry is refused |
| A third attempt read the first one's rows, although the second had added a load before the cache | Each writer with a higher job id counted as a later one | A writer from a later attempt that precedes the cache in the run's order outdates the rows. The view is stored again, or the retry is refused if other jobs have relied on the rows |

- **Rejected:** Keeping the locations in finished jobs, which changes the replay of existing logs. Treating a cache job as outdated once a later attempt has an equal one: that may be a refresh, and the first rows would be lost.
- **Test:** `CachedViewTest.retryKeepsTheRowsOfACacheWhoseSourceWasReplacedUnderAnotherName`, `retrySeesARepairedDirectoryBesideTheWritersOfOtherTables` and `thirdAttemptSeesAWriterThatTheSecondAddedBeforeTheCache`.

## A regression of those fixes

Found by a model that did not write the code.

- **Symptom:** Another file wrote an unrelated table and dropped it, or was left out of the retry. The retry then kept the cache, and committed a count of 3 although its source had 4 rows.
- **Cause:** A writer with an unknown location counted as one that had overwritten the source. Either guess gives wrong rows for some run.
- **Fix:** Only a known overlap keeps the rows. If the decision depends on an unknown location, `checkWriterLocationsKnown` refuses the retry and names the table.
- **Cost:** That also refuses retries whose dropped table was unrelated, which the previous release ran. Telling them apart needs the locations in finished jobs, which is a change of the stored format.

## Recorded locations

Found by a model that did not write the code.

- **Symptom:** After `CREATE TABLE IF NOT EXISTS` without an effect, an overwrite and a drop, a retry committed the new files instead of the cached rows. The same statement on an unrelated table made it refuse the retry, as did the drop of one.
- **Cause:** All fixes above inferred where a finished job had written from the retry's statements and the current catalog.
- **Fix:** From feature level 9, a committed job keeps the locations of its write locks in `Job.writes`. `CacheJobMatcher` compares only those, and its inference is deleted.
- **First attempt:** A nullable list. Level 8 encodes an absent list as empty, so snapshots failed during an upgrade. It is now a nullable record.
- **Cost:** A level-9 component, with up to 8 KB for each finished job. A job with more, or one that ended below level 9, has none; a retry that depends on it is refused. Locks may name more than a job wrote, and the cache then keeps its rows.
- **Test:** `CachedViewTest.retryKeepsTheRowsOfACacheAfterASkippedCreation`, `retryIgnoresASkippedCreationOfAnUnrelatedTable` and `retryIgnoresTheDropOfAnUnrelatedManagedTable`. All cases of `retryKeepsTheRowsOfACacheWhoseSourceWasReplacedUnderAnotherName` expect the cached rows again. `RetrySelectionTest.refusesToStoreACacheAgainAfterAWriterWithoutRecordedLocations`.

## Writes to other rows, checks and upgrades

Found by a model that did not write the code. All three were regressions.

| Symptom | Cause | Fix |
|---|---|---|
| A run cached day 1, its reader failed, and another file overwrote day 2. After a repair of day 1, the retry committed the old rows | Any write to the table counted as one to the cached rows | `CacheJobMatcher.listEffects` compares the row scopes of the retry's equal jobs. A disjoint write does not count. One that restricts the filter's columns to overlapping values, or replaces or drops the table, keeps the rows. Any other write to a filtered input refuses the retry |
| A retry that added or removed a rename was refused | The check before the rename counted as a job that stores rows | A check runs again, unless a later job has stored the view |
| After an upgrade, a write to an unrelated managed table refused the retry | Its job had recorded no locations | The run's last writer of a table has the locations of the retry's equal job |

- **Cost:** A filtered cache and a later append, overwrite or `TRUNCATE` of the whole table now refuse the retry, although the stored rows may be right. The locks cannot tell a dynamic overwrite from a static one. A finished check is recognized by the end of its text, so removing its statement is still refused if that text exceeds 512 characters (`CachedViewTest.retryRemovesARenameAfterLongSettings`, expected to fail).
- **Open:** If the locks cannot express the view's filter, any write to its table keeps the rows, and the retry misses a repair from outside the run. Test: `CachedViewTest.retrySeesARepairBesideAWriteThatTheCachedFilterExcludes`, expected to fail.
- **Test:** `CachedViewTest.retryKeepsTheRowsOfACacheOnlyAfterAWriteToThem`, `retryAddsOrRemovesARenameWithItsCheck` and `RetrySelectionTest.refusesToStoreACacheAgainAfterAWriterWithoutRecordedLocations`.

## Edited retries that lost a batch

Found by a model that did not write the code. In each case another file had overwritten the source, and the retry silently cached and committed the new rows. The previous release did so too.

| Edit | Cause | Test in `RunRetryTest` |
|---|---|---|
| The query names the same files by a glob, a table or a path | `mayStoreSameView` compared names | `cacheOfOverwrittenFilesUnderAnotherNameIsRefused` |
| The file is renamed, and its statements change | Only the stored jobs of the same file key counted | `cacheOfOverwrittenRowsInARenamedFileIsRefused` |
| One attempt omits the reader and commits another statement, and the next restores it | A stored job before the file's last commit counted as obsolete | `cacheOfOverwrittenRowsForAPostponedReaderIsRefused` |

- **Fix:** `listOrphanedJobs` lists the stored jobs that the retry no longer has. If one later statement may have written a source of both an orphan and a remaining cache job, the existing refusals apply. No retry keeps or computes other rows than before.
- **First attempt:** Recognizing an orphan by its hash alone missed the third case, because all jobs of one view have the same hash.
- **Cost:** A retry that removes a file with a cached view of an overwritten table, and adds an unrelated file that caches that table, is refused.
- **Open:** A cached view that moves into another file with cache jobs of its own is not recognized. `listOrphanedJobs` compares such a file only with its own stored jobs, so the retry is accepted and commits the overwritten source's new rows (7 instead of 10). With the view in its former file, the batch is kept. Found by reading, and reproduced by a model that did not write the code. No fix was attempted. Test: `RunRetryTest.cacheOfOverwrittenRowsThatMovesIntoACachingFileIsKeptOrRefused`, expected to fail.

## Open: metadata statements, second readers and DataFrame views

Found by a model that did not write the code. All are regressions, and each test is expected to fail.

| Symptom | Cause | Test |
|---|---|---|
| Another file runs `CREATE TABLE IF NOT EXISTS`, `SET TBLPROPERTIES`, `MSCK REPAIR` or `ADD PARTITION` on the source. After a repair, the retry commits the old rows | `listEffects` counts every job with that target as a write of rows. The row scope and `keepsRows` do not separate these statements from appends, so a refusal would also affect retries that are right | `RunRetryTest.retrySeesARepairAfterAMetadataStatement` |
| A committed job has read a filtered cache, and another file overwrites the source dynamically. The retry of a second reader is refused | The first reader's write adds a second cache job, which has no committed reader | `RunRetryTest.retryKeepsAFilteredCacheThatACommittedJobHasRead` |
| `REFRESH TABLE` of a DataFrame's view leaves the caches of its table outdated | `frameInputsByView` stores a name, which is resolved at the refresh, and `formatRepeatedInput` does not follow a SQL relation | `PythonFunctionTest.refreshOfADataFrameViewRenewsTheCachesOfItsTable` |

No fix was attempted for these three.
