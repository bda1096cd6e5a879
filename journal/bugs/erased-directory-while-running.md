# A coordinator whose directory is erased while it runs writes unusable snapshots

Found on real processes by a model that did not write the code.

- **Symptom:** It rejoined and was reported as up, but its snapshots listed files that did not exist. One further lost disk then stopped the cluster.
- **Cause:** It kept its state in memory, and so skipped the leader's snapshot. That state named deleted attachments, which counted as synced.
- **Fix:** A node that is about to reopen its log exits if an attachment in use is missing. Each snapshot also checks that all its files exist.
- **Test:** `RaftNodeTest.memberStopsIfTheAttachmentsOfItsStateAreErased`.
- **Cost:** Without a supervisor, an operator must start that coordinator. One whose state has no attachment still rejoins by itself.
