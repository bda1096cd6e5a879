# A committed import was reported as failed

Found by a model that did not write the code (ulake-9).

- Symptom: `table import lake.db.t FILE` committed and exited 1. So did a repeated request after a `DROP`.
- Cause: The reply described the table from Willow's own catalog.
- Fix: Without an entry there, the reply has only the name and a warning.
- Test: `RestRequestTest.lateCopyOfACreationDoesNotRecreateADroppedTable`.
