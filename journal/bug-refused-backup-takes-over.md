# A refused worker of a backup took over when the original restarted

Found by a model that did not write the code (uops-8).

- **Symptom:** The original catalog then deleted the backup's files.
- **Cause:** The refusal was reviewed on each tick, and held only while the original was connected.
- **Fix:** A coordinator remembers the refusal for that process. It is not logged, so the copy can still win a race after the coordinators restart.
- **Test:** `RestoreTest.refusedCopyOfAWorkerDoesNotTakeOverWhenTheOriginalRestarts`
- **Cost:** None.
