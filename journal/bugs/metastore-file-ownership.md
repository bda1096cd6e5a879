# The metastore connector deleted, moved or kept the wrong files

- **Status:** fixed

Found by a model that did not write the code (metastore-3, 8, 10, 11, 16, 19; N1, N7).

| Symptom | Cause | Fix |
|---|---|---|
| `DROP PARTITION` deleted the files of a table with `EXTERNAL=true`. On metastore 4, it kept those of a managed table, whose rows then returned | Three tests for ownership: the type, the type or `external.table.purge`, and "has a directory". Metastore 2.3 keeps the type for a lower-case value, and 4 translates each managed table to an external one | `FileOwnership.ownsFiles` decides for drop, truncate, rename, locks, `DESCRIBE` and `SHOW CREATE TABLE` |
| `DESCRIBE EXTENDED` called every managed table `EXTERNAL` | The same | The same. A table that cannot be loaded is `UNKNOWN` |
| `DROP TABLE` deleted the files at a `LOCATION` | `LIKE` copied the purge property of a translated table, and the property alone asked for the deletion | `LIKE` copies only the format's options. Ownership also needs the translation and the default location, which covers earlier copies |
| On metastore 4, `DROP TABLE` and `RENAME TO` moved files that were to stay | It moves a translated table on any rename, and Willow's drop renames first | The renamed entry loses `TRANSLATED_TO_EXTERNAL` |
| Dropped rows returned if a partition's location named a NameNode | Locations were compared as text | They are compared resolved |
| `DROP PARTITION (hour=5)` or an overwrite also deleted `hour=05` | Willow selects by value, and Spark by spelling | Refused if both are registered |
| On metastore 4, `hour = 5` missed `hour=05` | The metastore compares text | Only comparisons of strings are sent |

- **Tried:** Selecting by spelling, as Spark does. The planner has already normalized the constant, so `hour='05'` would delete `hour=5`, and a nightly overwrite of padded hours would double its rows. Refusing the rename of a translated table without purge would have left it impossible to drop; the source of 4.0.1 shows that it moves files only if both entries have the parameter.
- **First attempt:** It ignored an explicit `external.table.purge` on every release. A tester's night of `DROP`, `CREATE` and `INSERT` then kept the previous rows on metastore 4, which honors the property, so `DROP TABLE` leaves that decision to the metastore again.
- **Second attempt:** It then reported such a table's directory as the managed one of its name, from which the ordering also infers that a rename moves it and that a new table gets it. A writer locked the wrong directory, and a reader by path did not wait (x-storage-1). `ExternalEntry.Ownership` now tells a purged table from a managed one. An external table at its default location, which had the same fault, keeps that location across a rename too. `HiveMetastoreTest.ordersJobsByTheDirectoriesOfPurgedTables` shows both.
- **Test:** `MetastoreReleaseFixture`, against metastores 2.3.10, 3.1.3 and 4.0.1.
- **Cost:** A filter on only integer or date partition columns lists all partition names. A translated table needs a lookup of its database.
- **Unregistered directories:** An overwrite selected directories by value, so `hour=5` also deleted an unregistered `hour=05`, which is neither its directory nor its rows. A directory that spells a selected value differently is now deleted only if it is a registered partition, at the cost of one lookup for each such directory (`overwriteDeletesAnotherSpellingOnlyIfItIsRegistered`).
