# A recovered coordinator kept its corrupt snapshots

Found by [the soak](../soak.md#with-compressed-histories).

- **Symptom:** The disks of coordinators that had recovered from a corruption were up to 50% larger than the others', until the next corruption.
- **Cause:** The latest quarantine stays for diagnosis. It included the corrupt snapshots, each as large as the catalog.
- **Fix:** `RaftDirectory.markRecovered` deletes them once the log has caught up with the leader's. A forced rejoin deletes nothing, and a directory that
  lists other members stays whole, since it may be another cluster's.
- **Rejected:** Shorter histories. A snapshot of the soak's end had 65,000 of at most 250,000 profiles, 39,000 of 55,000 finished jobs and 7,500 of 100,000
  fence registers. They add about 1.2 MB an hour to each snapshot until they are full.
- **Test:** `RaftNodeTest.corruptSnapshotIsDeletedOnceTheLogHasRecovered`.
- **Cost:** A corrupt snapshot cannot be examined after the recovery.
