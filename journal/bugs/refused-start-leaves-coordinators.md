# A refused start left coordinators running

Found by a model that did not write the code (operator-5).

- **Symptom:** The original cluster then used the backup's catalog.
- **Cause:** Disks were claimed after the coordinators had started.
- **Fix:** All checks precede the first process.
- **Test:** `RestoreTest.backupStartsNoNodeBesideTheOriginalOrOnItsDisks`
- **Cost:** None.
