# A repeated fence rolled back commits

Found by a model that did not write the code (iceberg-1).

- **Symptom:** A fence request was applied and then repeated. A commit in between vanished without an error.
- **Cause:** The library retried after the 409, found its own snapshot, and moved `main` back to it.
- **Fix:** `FenceSnapshot` builds the snapshot and sends one request. After any failure, recovery starts again with a new one.
- **Test:** `IcebergCommitTest#repeatedFenceKeepsLaterCommits`.
- **Cost:** A fence that loses a conflict waits for the driver's backoff.
