# A transient read error made intact copies unavailable for good

Found by a model that did not write the code.

- **Symptom:** After one `EIO` on each copy of a file, reads failed with "Every copy ... is lost or corrupt", and both copies were deleted a week
  later.
- **Cause:** One failed read quarantined a copy, and nothing verified it again.
- **Fix:** A failed read is repeated, and quarantines nothing if the whole disk is out. Each listing verifies the quarantined blocks and restores
  those that pass, also those of earlier releases. The leader lists a worker 10 s after it reports a copy, and readers wait 20 s for that.
  A new leader repeats that listing. It did not at first, which `ReadErrorSimulationTest.readerOutlastsFiveSecondsOfErrors` showed once three copies changed its timing.
- **Test:** `BlockStoreTest.repeatsAReadThatFailsOnce`, `listsAnIntactCopyAfterATransientReadError` and `listsAQuarantinedCopyOnlyOnceAllOfItIsIntact`;
  `ClusterSimulationTest.readerWaitsForCopiesWhoseReadErrorsAreTransient`
- **Cost:** Each listing spends about 1 s at most on blocks that are still damaged. The reader of a file that is really lost fails 20 s later.
- **Status:** open for an error that outlasts 10 s on every copy, on disks that accept writes. It counts as a loss until a later listing. It looks like
  a bad sector, whose readers would wait without end. `ReadErrorSimulationTest.readerOutlastsAMinuteOfErrors` is expected to fail.
