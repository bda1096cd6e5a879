# Orphan removal deleted other tables

Found by a model that did not write the code (iceberg-19).

- **Symptom:** It emptied nested tables, a renamed table at the same location, and the targets of links.
- **Cause:** Everything under the location counted as the table's.
- **Fix:** `OtherTables` finds them in Willow's catalog and by their metadata files, and their files stay. Links are skipped. A
  registered table remembers its source, whose files expiry keeps too.
- **Test:** `IcebergTest#orphanRemovalSparesTheTablesAtAndUnderItsLocation`, `#cleanupOfARegisteredTableSparesTheOriginal`.
- **Cost:** One more lookup per directory. The files of a dropped table at the same location stay.
