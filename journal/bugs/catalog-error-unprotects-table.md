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
- **What remains:** An empty default location may lie inside a table that the catalog refuses to describe, or that has failed to load ever since another engine created it or the coordinator started (`emptyDefaultLocationWaitsForATableOfAnotherEngine`).
- **Why both stay open:** They ask for opposite answers about a catalog that shows nothing. Not waiting for a listing hides more tables of other engines, and denying after every failed load lets one broken table stop all creations.
