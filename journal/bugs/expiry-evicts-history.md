# Expiry evicted a retained version of a managed table

Found by a model that did not write the code (ordering-18).

- **Symptom:** With a full history, an expiry that expired nothing removed the oldest version.
- **Cause:** Each expiry added a version of its own, which also counted toward `retain_last`.
- **Fix:** An empty expiry changes nothing, and only versions with other files count. An automatic compaction evicted one too;
  its version now counts as one with its predecessor, also for `retain_last` (wcore-5, `RunControlTest#expiryDoesNotCountAnAutomaticCompaction`).
- **Test:** `IcebergTest#repeatedExpiryKeepsTheRetainedVersionsOfAManagedTable` and `ClusterStateTest#automaticCompactionEvictsNoVersion`.
- **Cost:** A field in format 7.
