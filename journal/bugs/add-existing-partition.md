# ADD PARTITION hid the rows of an existing partition

Found by a model that did not write the code (files-19).

- **Symptom:** The new location replaced the partition's committed rows, where Spark refuses.
- **Cause:** `ADD PARTITION` and `SET LOCATION` were the same change.
- **Fix:** `ADD PARTITION` fails if the partition has another location, or files in its default one.
- **Failed attempt:** The first fix counted markers and subdirectories as the partition's files (xlake-4; `partitionWithoutDataFilesCanBeAdded`).
- **Failed attempt:** The second fix accepted a location above the partition, which hid its rows (ymem-6; `addingAnExistingPartitionAtItsParentDirectoryIsRefused`).
- **Test:** `DirectoryTableTest.addingAnExistingPartitionIsRefused`.
- **Cost:** None.
