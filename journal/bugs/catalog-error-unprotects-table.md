# One error of a catalog, or an upper-case name, left a table's files unprotected

Found by a model that did not write the code (followup-4, followup-7).

- **Symptom:** After one status 401 or 403, a location grant read and deleted a table's files for good. The same held for a table in the namespace `HR`, or with a dot in its name.
- **Cause:** The index of locations took every error for a table without files. It lower-cased namespaces, and split names at their dots again.
- **Fix:** A table loses its locations only when its catalog answers that it does not exist. A refused table or database that the catalog lists counts as overlapping every path, and each lookup tries it again.
  Names keep their case, and a dot within a part is spelled `%2e`. The interval of the listings is now 20 times their duration, at most a minute, so a small catalog's new tables are found at once.
- **Rejected:** Keeping only the former locations leaves a table unprotected whose first load is refused. Giving up on a table after some time turns a long outage into a leak.
- **Tests:** `CatalogPrivilegeTest.catalogErrorDoesNotUnprotectATable` and `upperCaseAndDottedNamesAreProtected`.
- **Cost:** A catalog that lists a table or database but never shows it to the cluster denies users all paths, until they are granted the privilege on its database or catalog. Default locations are exempt, so creating tables goes on.
  Listings take up to 5% of the time of a coordinator's lookups.
- **What remains:** A table that another engine has created since the last listing, and files that only a manifest names. No catalog announces changes, and reading every manifest for a path is too slow.

## One catalog's failure stopped every creation

Found by a model that did not write the code.

- **Symptom:** Once default locations were checked, a user's `CREATE TABLE` or rename in the metastore failed while a REST catalog was down, and `remove_orphan_files` did not end.
  Status 500 for one table, or 403 for the list of namespaces, did so for good.
- **Cause:** Any I/O error ended the whole refresh of the index, and so every lookup.
- **Fix:** The index records a failure for the table or catalog and keeps its former locations. Each use decides. A path needs a complete index, as before. A default location needs it only if it has entries and
  the failed object was never loaded. Orphan removal spares all subdirectories but `data` and `metadata`, and refuses if a metastore was never loaded, since nothing marks a directory table's files. A refused list of namespaces is a refusal of the catalog.
- **Rejected:** Ignoring failures for default locations gives a user another team's files after a restart during an outage.
- **Tests:** `CatalogPrivilegeTest.catalogFailureStopsNeitherCreationNorOrphanRemoval` and `defaultLocationWithFilesWaitsForATableThatFailsToLoad`.

## A paused catalog gave a user another team's directory

Found by a model that did not write the code.

- **Symptom:** The administrator created a REST table whose empty `write.data.path` was the default location of a user's future metastore table. While the REST catalog paused for 35 s, the user created that table, and later read and deleted the administrator's rows.
- **Cause:** To spare creations the timeouts of a catalog that hangs, a default location took another catalog for failed after 10 s without an answer. A failure did not block an empty location, even for a table that a job had just created and no lookup had loaded.
- **Fix:** The timeout is removed, so each lookup waits for every catalog. A longer pause ends as an I/O error, so a failed load of an object that a job has changed now blocks every default location.
- **Rejected:** Indexing a job's locations without the catalog needs them in the log. Blocking for every object that was never loaded lets one broken table of another engine stop all creations for good.
- **Tests:** `MetastorePrivilegeTest.creationWaitsForTheOwnersInAnotherCatalog` and `CatalogPrivilegeTest.emptyDefaultLocationWaitsForATableThatAJobHasChanged`.
- **Cost:** Users' creations and renames wait for any catalog that hangs (`hangingListingDoesNotDelayCreation`). They are retried and then fail if a catalog goes down between a job's change there and the next lookup.

## An empty default location lay inside a table that was never loaded

Found by a model that did not write the code.

- **Symptom:** Another engine gave a table a data path that was a user's default location, and the catalog failed or refused to describe that table. The user created a table there.
- **Cause:** Refusals never blocked a default location, and a table that had never loaded did so only if the location had files.
- **Fix:** Both block the default locations of the table's own database. This narrows the bug, and does not close it.
- **Tests:** `CatalogPrivilegeTest.emptyDefaultLocationWaitsForATableOfAnotherEngine` and `refusedTableStopsOnlyTheCreationsInItsDatabase`.
- **Cost:** While such a table exists, only the owners of its database, and of the table, can give tables new directories there. Replacing a table and other databases are unaffected.
- **What remains:** The table is in another database, or its database or catalog cannot be listed (`emptyDefaultLocationWaitsForATableInAnotherDatabase`). At the creation, the coordinator gets the same answers as for
  a broken table with unrelated files, so any rule that denies the first stops every creation. `hangingListingDoesNotDelayCreation` stays open because not waiting for a listing hides more tables.
- **Considered, not built:** A check at each later read, write and drop makes all of them wait for any catalog that hangs, and learns nothing while a refusal lasts.
  A random suffix for the default location would keep the user out of the other table's files, but on metastore 4 a translated table is managed only at its default location.

## Files that only a manifest names

Found by a model that did not write the code. Open (`CatalogPrivilegeTest.fileThatAnotherEngineAddsFromElsewhereIsProtected`). A fix is possible, but costly; only its cost was measured.

- **What it needs:** Only a manifest ties such a file to its table, and a manifest list has no bounds for paths. So a new leader must read the manifests of every retained snapshot of every Iceberg table before it permits the first path or creation.
- **Measured:** Iceberg 1.12.0's reader, column `file_path` only, from memory, one thread on an overloaded machine, 20 columns with statistics, best of four passes:
  100,000 files in 20 manifests take 0.49 s and 36 MB; 10,000 files in 1,000 manifests take 0.31 s and 12 MB.
  Extrapolated, 10 million files take 50 to 310 s of one core, 3.6 to 12 GB and 2,000 to 1,000,000 requests after each failover. Today it is one request per table.
- **Why it was not built:** Besides that cost, one unreadable manifest would leave the owner of every path unknown. And a manifest's paths must not count as the table's own directories,
  or whoever can write a manifest could read or block any directory (`metadataDoesNotReachTheFilesOfAnotherTable`). So they need a second kind of owner, by file.
