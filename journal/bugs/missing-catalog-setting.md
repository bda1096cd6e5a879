# A coordinator without a catalog's setting created managed tables in its name

A lead from a model that did not write the code (aops), reproduced on three hosts.

- **Status:** fixed
- **Symptom:** Two of three coordinators had `catalog.lake.uri`. Each of five `CREATE TABLE lake.db.t` sent to the third succeeded without a table in that catalog.
- **Cause:** Each coordinator knew only its own settings, and a name with any other catalog is a managed table.
- **First fix:** Coordinators exchanged their catalogs' names at each start and before planning. The names were only in memory, so a coordinator
  that had reached none with the setting since its own start still created the table. Each new three-part name also cost a round trip, or 0.5 s beside a silent coordinator.
- **Fix:** A coordinator's registration logs its catalogs' names, and the state keeps their union. A job fails if its new target, or the database of a `SHOW TABLES`,
  is in a logged catalog that its coordinator lacks. A driver has applied every registration before its job's admission, so the check needs no message.
  Managed tables that already have such a name stay usable. `cluster forget-catalog` removes a name that no coordinator's latest process has.
- **Considered:** Using only the latest registrations needs no command, but a cluster that restarts without the setting everywhere would again create managed tables.
- **Test:** `CatalogSettingTest`. Its `nameOfARemovedCatalogStaysReservedUntilItIsForgotten` has a single coordinator, which the exchange could not help.
