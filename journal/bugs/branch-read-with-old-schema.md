# A branch was read with its snapshot's schema

Found by a model that did not write the code (iceberg-14).

- **Symptom:** A dropped column was read in place of its renamed successor.
- **Cause:** Branches were treated like tags.
- **Fix:** A branch has the table's current schema.
- **Test:** `IcebergTest#branchHasTheCurrentSchemaAndTagItsOwn`.
- **Cost:** None.
