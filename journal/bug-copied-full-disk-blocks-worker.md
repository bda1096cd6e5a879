# A worker whose restored disk was full never joined

Found by a model that did not write the code (bops-3).

- **Symptom:** `cluster up` waited, and the worker stayed `down` without a reason.
- **Cause:** It could not create `blocks-unknown/`, and repeated the adoption without end.
- **Fix:** A block that cannot be moved stays in place and is left out of the listings, so nothing deletes it. The next start tries again.
- **Test:** `RestoreTest.catalogThatWasNotRestoredDeletesNoRestoredFile`
- **Cost:** None.
