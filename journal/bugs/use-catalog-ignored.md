# USE of a catalog was ignored

Found by a model that did not write the code (iceberg-4).

- **Symptom:** After `USE lake.db` or `USE lake`, `db.t` read and replaced a managed table.
- **Cause:** Name resolution had no current catalog.
- **Fix:** `USE lake.db` selects the catalog. `USE lake` is refused, because jobs are ordered by names that are resolved without
  knowing the catalogs.
- **Test:** `IcebergTest#useSelectsTheCatalogOfQualifiedNames`.
- **Cost:** A job that an earlier release queued under the other target fails. A view that was created after such a USE resolves
  its names anew.
