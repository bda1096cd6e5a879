# DROP VIEW dropped a table of a REST catalog

Found by a model that did not write the code (iceberg-3).

- **Symptom:** `DROP VIEW lake.db.t` removed the table, and `CREATE OR REPLACE VIEW` hid it.
- **Cause:** The check of the target's kind knew only Willow's catalog.
- **Fix:** It asks both catalogs.
- **Test:** `IcebergTest#statementsAboutViewsSpareATable`.
- **Cost:** None.
