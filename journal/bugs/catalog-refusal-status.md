# A catalog's 405 or 406 hung DROP TABLE

Found by a model that did not write the code (tlake-15).

- **Symptom:** The job kept retrying, and left the table under a temporary name or created many fences.
- **Cause:** The library reports these statuses like I/O errors.
- **Fix:** `CatalogTransport` reports them as refusals.
- **Test:** `IcebergCommitTest#dropFailsIfAnyRequestIsNotAllowed`.
- **Cost:** None.
