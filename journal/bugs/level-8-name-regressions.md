# Names from release 0b763326 stopped working

Found by a model that did not write the code.

- **Symptom:** A stored view over `s['a']` lost its column `s[a]`, which had become `s.a`. A queued job after `ALTER TABLE db . t RECOVER PARTITIONS` failed. `SHOW TABLES` omitted a table named `report()`.
- **Cause:** No rule migrated the column name. The pattern for former maintenance statements allowed no space in a name. Functions were recognized by their suffix alone.
- **Fix:** Earlier views get the setting `willow.legacy.subscriptNames`, the pattern ignores spaces around dots, and a listing takes only a view for a function.
- **Test:** `SqlMigrationTest`. The listing has no test, since only the earlier release can create that table.
- **Cost:** A query that has used the name `s.a` of such a view since that upgrade needs `s[a]` again.
