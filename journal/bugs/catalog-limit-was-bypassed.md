# Renames and histories bypassed the catalog's limit

Found by a model that did not write the code.

- **Symptom:** A loop of `CREATE TABLE staging` and `ALTER TABLE staging RENAME TO day_N` was never refused, and exhausted a heap of 128 MB at the 46th table of 1 MB.
  By reading, the histories of tens of thousands of admitted tables could do the same.
- **Cause:** [A recently removed name](catalog-limit-lost-a-dropped-table.md) had no limit, although a rename frees nothing. Versions counted only once they existed, and writes are never refused.
- **Fix:** `CatalogLimit` compares every growth with one estimate, which counts the versions that a table may keep. So no write of rows changes it.
  A renamed name may exceed the limit by 1/16, and a dropped one by 1/8, so neither new tables nor a loop of renames can take the bytes that `DROP` and `CREATE` need.
- **Upgrade:** Counting declared histories once lost a table, because a catalog of 353a5cc7 was far above the limit. Now the limit is at least the catalog's size
  at the last start of a coordinator or restore of a snapshot, plus 1/32. Only drivers read that size; no format and no command's effect has changed.
- **Undone:** Counting declared histories [refused dropped tables again](catalog-limit-forgot-drops-at-a-restart.md), so only the reserves remain.
- **Tests:** `CatalogLimitTest.repeatedRenamesDoNotBypassTheLimit`, `largerDefinitionsOfDroppedNamesDoNotBypassTheLimit`, `historiesOfAnEarlierReleaseLeaveRoomForNewAndDroppedTables`.
  `historyCountsWhenItIsDeclaredAndNotWhenItGrows` replaces `onlyExistingVersionsCount`, which required the bug.
- **Rejected:** Refusing writes, or expiring versions, at the limit: nightly jobs would fail, or lose history that was promised. Refusing the rename: swaps of a staging table need it.
- **Cost:** An upgraded catalog with over 10,800 tables of `willow.history.versions=100` admits only 16 MB of new tables for each start, even while its histories are short.
  A dropped table is not created again if its definition outgrows the reserve, which is at least 32 MB by default.
- **Not counted:** The versions of compactions in a history, properties of databases, and grants. The histories of a catalog that was above the limit at its upgrade can still outgrow the heap.
