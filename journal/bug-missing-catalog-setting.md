# A coordinator without a catalog's setting creates managed tables in its name

A lead from a model that did not write the code (aops), reproduced on three hosts.

**Status:** open. No fix was tried, and it has no test.

- **Symptom:** Two of three coordinators had `catalog.lake.uri`. Each of five `CREATE TABLE lake.db.t` sent to the third succeeded without a table in that catalog.
- **Cause:** Each coordinator knows only its own settings, and a name with any other catalog is a managed table.
- **Considered:** Coordinators could log their catalogs' names when they register, so that one without a setting refuses such a name. That changes the stored format.
