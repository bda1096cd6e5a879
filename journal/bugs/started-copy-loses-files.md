# A started copy of a host's directory lost files

Found by a model that did not write the code (uops-8).

- **Symptom:** While the original was down, the copy joined the cluster, which deleted its files of dropped tables.
- **Cause:** To the coordinators it was that host with an old disk.
- **Fix:** The launcher refuses a worker whose last start was in another directory of the same cluster that still exists, unless all coordinators are on this host.
- **Tried:** Moving the files aside would still change the backup, and would never free space in a directory that was moved on purpose.
- **Test:** `RestoreTest.refusedCopyOfAWorkerDoesNotTakeOverWhenTheOriginalRestarts`
- **Cost:** A directory that was copied to a new path starts only once the former one is moved aside.
