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
