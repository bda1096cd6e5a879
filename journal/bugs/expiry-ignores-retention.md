# Expiry ignored the table's retention

Found by a model that did not write the code (iceberg-11).

- **Symptom:** Snapshots expired despite `history.expire.min-snapshots-to-keep`.
- **Cause:** The planner always passed its own defaults.
- **Fix:** It takes them from the table's properties.
- **Test:** `IcebergTest#expiryFollowsTheTablesRetention`.
- **Cost:** None.
