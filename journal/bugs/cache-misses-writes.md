# A cached view missed some writes, and was renewed by others

Found by a model that did not write the code.

- **Symptom:** It kept its rows after a write behind a view of the metastore, after `DROP DATABASE` of a table behind a stored view, and after a write under another spelling of its path. A write beside its pattern, or to a subdirectory that it skips, renewed it. So did a new tag, and a write to a table that it reads only with `AS OF`.
- **Cause:** `CacheStatus` descended only into the views of Willow's catalog, and compared paths as text up to their first wildcard. A drop recorded only the names in the script.
- **Fix:** It looks up every name, and compares resolved locations as the locks do. A drop records its database. Tags are no writes, and an earlier version is renewed only once its table was dropped or replaced.
- **Test:** `CachedViewTest.writeRenewsTheRowsOfThePathsThatItChanges`, `onlyAChangeOfTheCachedVersionRenewsTheTime` and `dropOfADatabaseDiscardsTheRowsOfItsTablesBehindAView`; `HiveMetastoreTest.writeRenewsACacheThatReadsItsTableThroughAView`.
- **Cost:** A reader resolves the locations of its cache's inputs if the session has written a directory.
