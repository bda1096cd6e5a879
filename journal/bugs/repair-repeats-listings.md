# Each repaired copy of an old file caused another listing

- **Found by:** a model that did not write the code, with 400,000 files on four workers.
- **How it showed:** after a change of the leader, the repair made 14 copies a second instead of 75, and the leader's event loop was 79% busy.
- **Cause:** a copy that a worker stored before it last connected may be lost, so its entry into the catalog schedules a listing. `BlockInventory` judged that by the file's job, which says nothing about a repaired copy.
- **Fix:** a copy that the repairer still awaits is trusted, because the repairer abandons its copies when their target becomes unavailable.
- **Test:** `RepairScaleTest.repairOfOldFilesRequestsNoFurtherListings`, which failed without the fix.
