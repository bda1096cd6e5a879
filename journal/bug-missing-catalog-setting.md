# A coordinator without a catalog's setting created managed tables in its name

A lead from a model that did not write the code (aops), reproduced on three hosts.

- **Status:** open for a coordinator that has reached none with the setting since its own start. That case has no test.
- **Symptom:** Two of three coordinators had `catalog.lake.uri`. Each of five `CREATE TABLE lake.db.t` sent to the third succeeded without a table in that catalog.
- **Cause:** Each coordinator knew only its own settings, and a name with any other catalog is a managed table.
- **Fix:** Coordinators exchange their catalogs' names at each start, and before planning a `SHOW TABLES` or a new target in an unknown catalog. The job fails if another has that catalog.
  Managed tables that already have such a name stay usable.
- **Considered:** Logging the names would change the stored format.
- **Test:** `CatalogSettingTest.coordinatorWithoutTheSettingOfACatalogRefusesItsNames`
- **Cost:** Creating a managed table with a three-part name takes a round trip, or 0.5 s beside a silent coordinator. The names are only in memory, so a coordinator
  that has not reached any with the setting since its own start still creates the table.
