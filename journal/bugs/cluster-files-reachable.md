# SQL read the cluster's secrets and deleted its data

Found by a model that did not write the code (clients-2).

- **Symptom:** Under an allowed ancestor of the cluster directory, a query returned the token, and `INSERT OVERWRITE DIRECTORY` deleted the Raft log.
- **Cause:** `LocalFileStore.resolveAllowed` had no exclusions.
- **Fix:** `ProtectedPaths` refuses credentials, node directories, data directories, the installation's programs, the JDK and `/proc`, after resolving links. An overwrite of an ancestor fails when its listing reaches one.
- **Rejected:** Protecting the whole cluster directory or disk would hide tables that users keep beside those files.
- **Test:** `SecurityTest.clusterFilesAreOutOfReachUnderAnAllowedAncestor`.
- **Cost:** None.
