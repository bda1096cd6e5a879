# A fence counted toward retain_last

Found by a model that did not write the code (iceberg-10).

- **Symptom:** After a lost request, expiry removed one snapshot too many.
- **Cause:** The empty fence was among the last snapshots.
- **Fix:** The count is raised by the fences among them.
- **Test:** `IcebergCommitTest#fenceDoesNotCountAsARetainedSnapshot`.
- **Cost:** None.
