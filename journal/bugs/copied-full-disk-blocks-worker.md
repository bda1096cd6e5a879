# A worker whose restored disk was full never joined

Found by a model that did not write the code (bops-3).

**Status:** open for a disk with files of a later catalog. It is not adopted, so it stays out of use until `cluster up --restored` is repeated with free space.

- **Symptom:** `cluster up` waited, and the worker stayed `down` without a reason.
- **Cause:** It could not create `blocks-unknown/`, and repeated the adoption without end.
- **Fix:** A block that cannot be moved stays in place and is left out of the listings, so nothing deletes it. The next start tries again.
- **Considered:** Adopting the disk anyway would let the next start collect the unknown files. Serving it read-only needs a third disk state in registration and placement.
- **Test:** `RestoreTest.catalogThatWasNotRestoredDeletesNoRestoredFile`; `diskThatIsFullDuringAConfirmedRestoreServesItsKnownFiles` is expected to fail.
- **Cost:** None.
