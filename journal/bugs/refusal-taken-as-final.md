# A refused repetition was taken as final

Found by a model that did not write the code (leads-3).

- **Symptom:** A commit got 503, its repetition 401 or 403, and then the first request was applied, with deleted files.
- **Cause:** Any refusal cleared the attempt without a fence.
- **Fix:** An attempt is cleared only if the reloaded table has left its base. Otherwise recovery fences it, or the job fails with
  an unknown outcome and keeps its files.
- **Test:** `IcebergCommitTest#refusedRequestIsFencedSinceACopyMayBeInFlight`, `#jobThatCannotBeFencedKeepsItsFiles`.
- **Cost:** A write without permission fails after about 8 s, and leaves orphan files.
