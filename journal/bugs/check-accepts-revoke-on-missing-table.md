# `willow check` accepts a REVOKE on a missing table

Found by a model that did not write the code, as the remainder of access-21.

- **Symptom:** The check exits 0, and the job fails in the run.
- **Cause:** A `REVOKE` does not lock its table, so only its driver looked up whether the table or a writer of it exists.
- **Fix:** `RunChecker` derives the same fact from its catalog and its remaining jobs, and both use `GrantValidator.resolveNames`.
- **Test:** `CheckCommandTest.revocationOnAMissingTableIsReported`.
- **Cost:** None.
