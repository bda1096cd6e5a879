# A denial named a table by whichever catalog had indexed it

- **Found by:** CI, in `MetastorePrivilegeTest.pathDoesNotBypassATable`, after many passes.
- **How it showed:** a path was rightly denied, but for `hms.default.later` instead of `later`.
- **Cause:** the cluster reaches one metastore as its default catalog and as `hms`. A job's change is indexed at once in its own catalog, and in the other at its next listing. The message named the alphabetically first owner, so it depended on the time of that listing.
- **Fix:** `LocationAuthorizer` names the owner with the shortest name, which is the one in the default catalog.
- **Test:** the same test now also makes both catalogs index the table. It failed without the fix.
