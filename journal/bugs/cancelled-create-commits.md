# A cancelled CREATE TABLE AS committed without its files

Found by a model that did not write the code (iceberg-9).

- **Symptom:** The run was cancelled between two attempts, and the first request then created the table.
- **Cause:** Recovery cleared a creation, although no request can fence one.
- **Fix:** Such an attempt stays pending while the job tries again. A job that ends with a pending attempt reports an unknown
  outcome and keeps its files.
- **Test:** `IcebergCommitTest#jobThatCannotBeFencedKeepsItsFiles`.
- **Cost:** The job cannot end as cancelled once it has sent the request.
