# A coordinator that cannot read one attachment stops

Found by reading the manual, by a model that did not write the code.

- **Symptom:** One damaged byte in the text of a large run stopped the coordinator. With one of three already down, that ended the service. A leader with a damaged file could send no snapshot.
- **Cause:** Only a start repaired attachments, by taking the log for lost.
- **Fix:** A read, a snapshot, a transfer and the hourly scrub replace the file from the mirror, or from a peer with `GET_ATTACHMENT`, which needs level 9.
- **Open:** RocksDB keeps its own link to a damaged file, so a failed read of the catalog's store still stops the coordinator.
- **Test:** `RaftNodeTest.runningMemberReplacesADamagedAttachmentFromAPeerWithAnIntactCopy`, `AttachedBlobsTest`.
- **Cost:** A whole blob is hashed before it is read. The event loop waits for a repair, up to 3 s for each peer that hangs.
