# A refused worker of a backup took over when the original restarted

Found by a model that did not write the code (uops-8).

- **Symptom:** The original catalog then deleted the backup's files.
- **Cause:** The refusal was reviewed on each tick, and held only while the original was connected.
- **Fix:** The refused process remembers the conflict, and repeats it in each registration. A copy that starts while the original is down is [refused by the launcher](started-copy-loses-files.md).
- **Failed attempt:** Coordinators remembered it, and forgot it when they restarted. The find's tester showed that.
- **Test:** `RestoreTest.refusedCopyOfAWorkerDoesNotTakeOverWhenTheOriginalRestarts`
- **Cost:** None.
