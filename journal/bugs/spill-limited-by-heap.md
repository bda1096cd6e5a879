# A worker's heap limits how much it can spill

Found by the measurements of [resident size](../resident-size.md).

- **Status:** open. No fix was tried.
- **Symptom:** A 256 MB worker spills about 22 GB, whatever its disk. A job that needs more waits, and says how much.
- **Cause:** Each spilled page keeps a handle on the heap, so `PagePool` limits their number.
- **Left to try:** Keep the handles of spilled pages outside the heap.
- **Test:** `PageSpillTest.spilledPagesAreLimitedByTheDiskAndNotByTheHeap` is expected to fail. It uses a smaller limit.
