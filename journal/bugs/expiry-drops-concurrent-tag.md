# Expiry removed a concurrently created tag

Found by a model that did not write the code (iceberg-18).

- **Symptom:** The tag and its files were gone.
- **Cause:** A catalog drops the references to removed snapshots, and no requirement can forbid a new reference.
- **Fix:** `LostReferences` reads the version to which the catalog applied the expiry, and adds such snapshots and references
  again before any file is deleted. If the reply or the coordinator is lost, the files stay but the tag is not restored.
- **Test:** `IcebergCommitTest#expiryKeepsAConcurrentlyCreatedTag`.
- **Cost:** The tag is missing between the two commits, and its snapshot gets a new sequence number.
