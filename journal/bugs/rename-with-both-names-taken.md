# A rename with both names taken never ended

Found by a model that did not write the code (leads-12).

- **Symptom:** Another engine created both names between the two steps. The job retried forever, and the table was hidden.
- **Cause:** Recovery had no way to give up.
- **Fix:** The job fails with the table's temporary name, which `SHOW TABLES` lists.
- **Test:** `IcebergCommitTest#renameWhoseNamesAreBothTakenReportsTheTablesName`.
- **Cost:** None.
