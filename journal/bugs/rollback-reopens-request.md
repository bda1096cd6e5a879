# A rollback reopened a fenced request

Found by a model that did not write the code (iceberg-29).

- **Symptom:** A delayed overwrite committed a second time after a rollback to its base.
- **Cause:** The request required only a snapshot id of `main`, to which a rollback returns.
- **Fix:** Requests also require the last field id, which the fence raises with an unused schema. It does not for an attempt that
  assigns field ids, whose retry needs them and raises the id itself.
- **Test:** `IcebergCommitTest#rollbackDoesNotReopenAFencedRequest`.
- **Cost:** One unused schema per fence.
