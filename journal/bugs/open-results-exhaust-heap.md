# Results that clients read slowly exhausted the coordinator's heap

Found by a model that did not write the code (acore-2).

- **Symptom:** 14 open results of 40 MB ended a coordinator with a heap of 512 MB.
- **Cause:** `ProducerStream` limited its queue to 32 chunks, but a chunk was a task's whole output of up to 1 MB.
- **Fix:** The queue has 8 chunks of at most 32 KB, and `PartBuffer` holds 128 KB instead of 1 MB, so an open result takes about half a MB.
- **Test:** `ProducerStreamTest.largeWriteWaitsForTheReader`.
- **Cost:** A task's rows pass through a temporary file from 128 KB on. Not measured.
