# A backup that started beside its original lost its files

Found by a model that did not write the code (operator-4).

- **Symptom:** The backup's coordinators could not bind, but its workers joined the original, which collected their files.
- **Cause:** The launcher started workers regardless, and a new session replaced the running worker of that id.
- **Fix:** The launcher first checks its coordinators' ports. Coordinators refuse a worker while one with its id runs in another directory.
- **Test:** `RestoreTest.backupStartsNoNodeBesideTheOriginalOrOnItsDisks`
- **Cost:** None.
