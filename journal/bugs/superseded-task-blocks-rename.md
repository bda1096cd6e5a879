# A resumed worker created a renamed table's directory again

Found by a model that did not write the code, with a paused worker.

- **Symptom:** After `t` was renamed to `t_old`, `ALTER TABLE t_new RENAME TO t` failed with "New location for this table already exists" until someone deleted `t/.willow/staged/ID`.
- **Cause:** A superseded attempt of an earlier `INSERT` creates the parents of its staged file before it learns of its cancellation.
- **Fix:** A rename that moves files first deletes a target directory that has only staging directories, and belongs to no table of that name. If the worker resumes between that and the metastore's move, the rename fails and can be repeated.
- **Rejected, not built:** A cleanup by the task, which a crash skips.
- **Test:** `HiveMetastoreTest.renameReplacesOnlyTheDirectoryOfASupersededTask`.
- **Cost:** Two more metastore requests and a listing for each such rename.
