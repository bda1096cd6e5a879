# "Cannot take a snapshot" was logged without a failure

Seen by a model that did not write the code, in a cluster at its limits. The cause was found by reading Ratis 3.3.1, and was not reproduced.

- **Symptom:** A warning said that a snapshot had not been taken within 60 s.
- **Cause:** `SnapshotManagementRequestHandler` starts a timer for each request and never cancels it. The timer fails whichever request is pending when it fires, however recent.
  Requests are pending longest in a large, busy cluster. If the failed one was to store an encoded snapshot, that stayed on the heap until the next request.
- **Fix:** `SnapshotRequests` repeats a request after a timeout. Ratis itself logs a snapshot that fails.
- **Test:** `SnapshotRequestsTest`, without a Ratis server.
- **Cost:** At most one more snapshot for each timeout.
