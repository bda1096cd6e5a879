# Garbage collection obeyed any catalog

Found by a model that did not write the code (operator-6, K7, K9).

- **Symptom:** An old catalog, or a new cluster on an empty mount point, deleted the files of committed tables.
- **Cause:** A block was garbage if its job id had ended, and job ids are reused by every other history.
- **Fix:** Each coordinator start logs a random epoch, which a disk syncs before it publishes a block. `WorkerAdmission` refuses a worker unless the
  history covers each disk's epoch and highest job id. `cluster up --restored` moves unknown files aside. A cluster id would not do, because backups
  share it.
- **Test:** `RestoreTest.oldCatalogIsRefusedUntilConfirmedAndNeverDeletesLaterFiles` and `newClusterIsRefusedTheDisksOfAnAbsentOne`
- **Cost:** One sync per disk and epoch, and 16 bytes of state per coordinator start. Format 7 has `StartEpoch`; disks have the file `catalog-epoch`.
