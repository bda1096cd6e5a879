# Iceberg writes fail after a fast clock is corrected

Found by a model that did not write the code (aops-9).

**Status:** open. No fix was tried.

- **Symptom:** A coordinator whose clock was an hour fast wrote a table. After the correction, each insert fails with "Invalid update timestamp".
- **Cause:** The Iceberg library takes the time from the system clock, and refuses metadata that is over a minute older than the last snapshot.
- **Test:** `IcebergTest#writesAfterASnapshotOfAFastClock`, which is expected to fail.
