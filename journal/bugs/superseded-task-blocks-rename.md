# A resumed worker created a renamed table's directory again

Found by a model that did not write the code, with a paused worker. **Open.**

- **Symptom:** After `t` was renamed to `t_old`, `ALTER TABLE t_new RENAME TO t` failed with "New location for this table already exists" until someone deleted `t/.willow/staged/ID`.
- **Cause:** A superseded attempt of an earlier `INSERT` creates the parents of its staged file before it learns of its cancellation.
- **Undone:** A rename that moves files first deleted a target directory that had only staging directories, and belonged to no table of that name. A model that did not write the code showed that this loses rows. An empty external table `t` has such a directory after its first `INSERT` fails, and keeps it as `t_old`. `t_new RENAME TO t` then moved the managed table into it, so `t_old` returned the rows of `t`, and `INSERT OVERWRITE t_old` deleted them. A refused rename loses nothing.
- **Rejected, not built:** A cleanup by the task, which a crash skips. A safe deletion needs proof that no table or partition of the metastore has the location.
- **Test:** `HiveMetastoreTest.renameReplacesOnlyTheDirectoryOfASupersededTask` is expected to fail.
