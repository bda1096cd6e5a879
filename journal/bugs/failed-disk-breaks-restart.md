# A failed disk broke `restart-node` and `cluster down`

Found by a model that did not write the code (operator-17).

- **Symptom:** Both exited with an I/O error, and the worker stayed down.
- **Cause:** Deleting spill files threw between the stop and the start.
- **Fix:** That cleanup's failure is reported and ends nothing.
- **Test:** `LauncherTest.spillFileThatCannotBeDeletedPreventsNoRestart`
- **Cost:** None.
