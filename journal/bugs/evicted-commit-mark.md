# An INSERT committed twice after its mark was evicted

Found by a model that did not write the code (iceberg-30).

- **Symptom:** While its reply was outstanding, 64 jobs committed and its snapshot expired.
- **Cause:** Marks were evicted by count alone.
- **Fix:** The marks of this cluster's pending commits stay. Another cluster can still evict them.
- **Test:** `IcebergCommitTest#markOfAnUnsettledCommitIsNotEvicted`.
- **Cost:** None.
