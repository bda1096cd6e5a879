# A cancellation during a pending commit was lost

It was a known issue (K34).

- **Symptom:** The job retried and committed, or waited without end for its catalog or for a reader.
- **Cause:** The log ignores a cancellation while an attempt is pending, and nothing remembered it.
- **Fix:** The catalog remembers it, without changing what replay does to jobs. The driver cancels again once the attempt is
  fenced, stops waiting for readers, and gives up an atomic request with an unknown outcome after 10 s. Snapshots omit the
  request, so it may need repeating after a restart.
- **Test:** `IcebergCommitTest#cancellationDuringACommitEndsTheJob`,
  `IcebergTest#cancelledExpiryStopsWaitingAndKeepsTheReadersFiles`.
- **Cost:** A cancelled expiry leaves orphan files.
