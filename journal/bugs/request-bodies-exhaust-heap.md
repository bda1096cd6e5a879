# Concurrent large requests ended the coordinator

Found by a model that did not write the code (acore-5).

- **Symptom:** Four requests of 57 MB exhausted a heap of 512 MB, and 16 the default heap. One at a time, each got status 400.
- **Cause:** Each body was held as bytes, as a string and as parsed values before any budget counted it.
- **Fix:** `RequestBody` reserves a body above 16 KB from a twelfth of the heap until its request ends. A request that waits for 30 s gets status 503, and a client that sends nothing for 60 s is disconnected.
- **Test:** `CoordinatorLimitsTest.concurrentLargeRequestsTakeTurns`.
- **Cost:** With a heap below 1 GB, one request may have a sixteenth of it instead of 64 MB. That was already the limit on the text of its jobs.
