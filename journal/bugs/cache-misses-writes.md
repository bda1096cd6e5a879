# A cached view missed some writes, and was renewed by others

Found by a model that did not write the code.

- **Symptom:** It kept its rows after a write behind a view of the metastore, after `DROP DATABASE` of a table behind a stored view, and after a write under another spelling of its path. A write beside its pattern, or to a subdirectory that it skips, renewed it.
- **Cause:** `CacheStatus` descended only into the views of Willow's catalog, and compared paths as text up to their first wildcard. A drop recorded only the names in the script.
- **Fix:** It looks up every name, and compares resolved locations as the locks do. A drop records its database.
- **Test:** `CachedViewTest.writeRenewsTheRowsOfThePathsThatItChanges` and `dropOfADatabaseDiscardsTheRowsOfItsTablesBehindAView`; `HiveMetastoreTest.writeRenewsACacheThatReadsItsTableThroughAView`.
- **Cost:** A reader resolves the locations of its cache's inputs if the session has written a directory.
