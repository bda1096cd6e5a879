# Grants and their objects were not ordered (access-5, access-8, access-19)

Found by a model that did not write the code.

- **Symptom:** A `REVOKE` committed before an earlier rename, or after a later one, and the user kept its access. A `GRANT` overtook `CREATE ROLE`, or reached a database that was dropped and created meanwhile.
  `CREATE DATABASE IF NOT EXISTS` overtook the job that created the database's first table, and its user owned that table. `DROP DATABASE` kept the grants of an implied database that had become empty.
- **Cause:** A change of grants locked only a name of its own. The ownership of a database depended on the committed tables alone.
- **Fix:** A job has `OrderingNames`: it waits for the earlier jobs that hold a name which it awaits, and is not skipped with them. `OrderingRules` alone decides which statement holds and awaits what.
  `CREATE DATABASE` gives no ownership while an earlier job of another user may create a name in that database. An owner's `DROP DATABASE` always removes the grants.
- **Rejected:** Further table locks need no new format, but a read lock ends at admission, a failed `GRANT` would skip a rename, and a skipped `REVOKE` leaves access.
  Switching the rules by the active level would make a ready job wait again, which the dispatcher cannot handle. So the names are part of each job, and absent below level 9.
- **Undone after a tester's finds:** Failing a `REVOKE` on a missing table broke nights in which it overtakes the table's creation, and waiting for every creation would delay revocations by hours. It now fails only if no unfinished job writes the name either, which the driver looks up when it plans the job. `willow check` does not report it (`CheckCommandTest.revocationOnAMissingTableIsReported`, expected to fail).
  `CREATE DATABASE` waited for earlier grants on the database, which ran files that start with one and end with the other one at a time.
- **Not serial, on purpose:** A `REVOKE` overtakes a queued drop, and `DROP ROLE` a queued `GRANT`, which then fails. Both have the grants of the serial order, earlier.
- **Test:** `SerialOrderTest` compares 144 pairs of scripts with their serial execution. Also `AccessControlTest.creatorOwnsNoDatabaseThatAnEarlierJobOfAnotherUserImplies` and `JobOrderingTest.revocationFollowsTheDelayedRenameOfAnEarlierFile`.
- **Cost:** A component of each job at level 9. A `REVOKE` on a table waits for a queued rename of it.
