# Orphan removal deleted other tables

Found by a model that did not write the code (iceberg-19).

- **Symptom:** It emptied nested tables, a renamed table at the same location, and the targets of links.
- **Cause:** Everything under the location counted as the table's.
- **Fix:** `OtherTables` finds them in Willow's catalog and by their metadata files, and their files stay. Links are skipped. A
  registered table remembers its source, whose files expiry keeps too.
- **Test:** `IcebergTest#orphanRemovalSparesTheTablesAtAndUnderItsLocation`, `#cleanupOfARegisteredTableSparesTheOriginal`.
- **Cost:** One more lookup per directory. The files of a dropped table at the same location stay.

## Another table's data path was the table's location

Found by a model that did not write the code.

- **Symptom:** `remove_orphan_files` deleted the data files of a REST table whose `write.data.path` was the location of the cleaned table. No fault was needed.
- **Cause:** An Iceberg table with the very same directory was left to be recognized by its metadata files there, but this one has them elsewhere. After a catalog's error, subdirectories were spared, but not the files beside them.
- **Fix:** In both cases, everything in the location other than `data` and `metadata` is spared.
- **Test:** `CatalogPrivilegeTest.orphanRemovalSparesATableThatWritesIntoTheSameDirectory`.
- **Cost:** Orphans outside `data` and `metadata` stay while two tables share a directory.
- **What remains:** A table that the catalog does not describe, and whose data path is at or below the cleaned table's `data`. Found by reading, and reproduced by a model that did not write the code:
  With status 403 or 500 for another engine's table that was never loaded, the removal succeeds and deletes that table's live data file. The file stays if the catalog describes the table. No fix was attempted.
  Test: `CatalogPrivilegeTest.orphanRemovalSparesAnUndescribedTableBeneathItsDataDirectory`, expected to fail.
