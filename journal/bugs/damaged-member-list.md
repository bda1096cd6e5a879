# One inverted bit in `raft-meta.conf` makes a single coordinator refuse its log

Found on real processes by a model that did not write the code.

- **Symptom:** Every start exits with `it lists [coordinatnr-1], expected [coordinator-1]`, and advises a new cluster.
- **Cause:** The file has no checksum, and an unknown id in it was taken for the log of another group.
- **Fix:** The log's configuration entries, which have checksums, decide. A file with unknown ids, or one that differs from the entry at its index, is deleted. If all those entries are purged, a file with
  the expected number of voters counts as damaged, and any other as foreign.
- **Test:** `RaftNodeTest.singleMemberKeepsItsLogIfItsStoredIdIsDamaged`.
- **Cost:** None.
