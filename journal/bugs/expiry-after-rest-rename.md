# Expiry in a REST catalog missed the readers of a table's former name

Found by a model that did not write the code (vlake-15).

- **Symptom:** A running query failed after a rename, a truncation and an expiry.
- **Cause:** Readers under other names were found only through Willow's own catalog entries.
- **Fix:** Queries log their pinned versions as other jobs do, and expiry waits for each job that has pinned its UUID. It also waits for the planning of each job that reads the same catalog; a first fix without that failed the find's script, which is its only test.
- **Test:** `IcebergTest#expiryWaitsForAReaderOfTheFormerNameInARestCatalog`.
- **Cost:** One more log entry for a query of such a table.
