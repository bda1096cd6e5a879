# A restored `DELETE` and `INSERT` lost confirmed rows

Found by a model that did not write the code (alake-1).

- **Symptom:** A script that reloads one day of an Iceberg table was queued in a backup. After the restore the day was empty. A reader of a staging directory loaded its later content.
- **Cause:** Each job that found its earlier commit was skipped, while its neighbors ran again on the later state.
- **Fix:** After a [detected restore](restored-job-commits-twice.md), every unfinished job that reads or writes outside the cluster fails.
- **Status:** fixed. A volume snapshot that starts without `--restored` has no possible fix, as that file shows.
- **Test:** `RestoredJobTest.onlyARestoreFailsUnfinishedJobsFromTheFirstThatUsesOutsideData`. `jobOfAVolumeSnapshotDoesNotRecreateARenamedOutsideTable`, which is expected to fail, shows that limit.
- **Cost:** Readers of unchanged files need a retry too.
