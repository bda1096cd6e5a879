# A location that a catalog chose, or that a running job was filling, had no owner

Found by a model that did not write the code (access-1, access-2, followup-6; N39, N43).

- **Symptom:** With only `CREATE` on one database, a user got a default location at or above another team's tables, and read or deleted them. While a table was being created,
  a path read its files in 15 of 15 attempts, and a second table could be declared on them. `remove_orphan_files` deleted the files of a metastore's tables, for the administrator too.
- **Cause:** Only the locations in a statement's text were checked, once, against the tables of ended jobs.
- **Fix:** `TableStatements` passes every directory that a table gets to one check: from the statement, from the catalog, or by a rename. A metastore database's directory has an owner too.
  At the end of its planning, a job logs these directories as claims (`LocationClaim`), reads the other jobs' claims, and repeats its checks. Files appear only after their claim, and a claim lasts until
  the table is indexed, so every listed file has its owner by then. A user's directory write claims its path, since its commit deletes what it finds.
- **Also fixed:** One of several tables with the same location suffices only if they have the same files, which two Iceberg tables do not (N43). For a record that an earlier release or a registration has written,
  the index reads the directories from the metadata file (N39). Orphan removal spares the directories of external catalogs' tables.
- **Rejected:** A write lock for every declaration. Queries take no locks, a REST catalog's location is unknown at submission, and the locks would reorder runs that work today.
  A check at the commit alone comes after Iceberg's tasks have written into the other user's table.
- **Trap:** A denial can rest on a stale entry, for example of the same metastore under a second catalog name, which would deny a nightly `DROP` and `CREATE`. So the owners in a denial are loaded again first.
- **Tests:** `MetastorePrivilegeTest.defaultLocationDoesNotReachTheTablesOfAnotherOwner` and `orphanRemovalSparesTheTablesOfTheMetastore`; `CatalogPrivilegeTest.defaultLocationOfARenamedTableIsNotGivenToAnotherUser`
  and `filesOfATableAreProtectedDuringItsCreation`; `PrivilegeTest.directoriesThatOnlyIcebergMetadataNamesAreProtected`; `RandomTeamsTest`.
- **Cost:** In a cluster with users, one more log entry for a job that gives a table a directory, and for a user's job that names a path. A user's first `CREATE TABLE` in an external catalog now loads all locations,
  as a path did. A user can no longer reuse the default location of another user's renamed Iceberg table. Claims are keys of `ExternalUse.tableVersions`, so no format changed;
  a coordinator of an earlier release neither logs nor reads them.
- **Measured:** One user's run of 400 one-row `CREATE TABLE AS` in a REST catalog, on a machine with a load of 70 to 100 on 32 cores, took 6.8, 6.2 and 5.6 s, against 4.7, 2.8 and 4.0 s in the previous release.
  Through a slow proxy it took 46 to 55 s against 12 to 14 s. The likely cause is that each job waits twice for the index to load the tables of the jobs before it. Letting one refresh serve all waiting lookups
  bounds that wait, but showed no gain there (26 to 40 s before, under another load). The median query of a path took 27 to 38 ms against 25 to 27 ms. An insert into a directory table causes no new listing of its partitions.
- **What remains:** The files of a failed job have no owner between its end and their deletion. An error of the planning, which precedes the repeated check, can name the columns of a table that is being created.
  The administrator's own locations are not checked.

## A rename took its table out of the index

Found by a model that did not write the code.

- **Symptom:** Within 20 renames of a table in a REST catalog, another user read its files by path and overwrote them.
- **Cause:** The claims were read before the index was refreshed. A rename that started in between was in neither: its former name was gone, and its new one is loaded when the job ends.
- **Fix:** With an external catalog, a job reads the claims again after the refresh, and adds those of the renames that have ended meanwhile.
- **Rejected:** Refreshing once more loses the table to the next rename. Keeping a name in the index while a job targets it depends on a claim that this coordinator may not have applied yet.
- **Test:** `CatalogPrivilegeTest.filesOfATableAreProtectedDuringItsRenames`.
- **Cost:** One more log barrier for a user's job that names a path or gives a table a directory.
