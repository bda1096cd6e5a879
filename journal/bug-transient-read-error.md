# A transient read error made intact copies unavailable for good

Found by a model that did not write the code.

- **Symptom:** After one `EIO` on each copy of a file, reads failed with "Every copy ... is lost or corrupt", and both copies were deleted a week
  later.
- **Cause:** One failed read quarantined a copy, and nothing verified it again.
- **Fix:** A failed read is repeated, and quarantines nothing if the whole disk is out. Each listing verifies the quarantined blocks and restores
  those that pass, also those of earlier releases.
- **Test:** `BlockStoreTest.repeatsAReadThatFailsOnce`, `listsAnIntactCopyAfterATransientReadError` and `listsAQuarantinedCopyOnlyOnceAllOfItIsIntact`
- **Cost:** Each listing spends about 1 s at most on blocks that are still damaged. If both reads of every copy fail on disks that accept writes, jobs
  fail until the next listing, within a minute in a small catalog.
