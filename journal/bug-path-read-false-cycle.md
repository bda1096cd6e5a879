# A path read of another partition closes a dependency cycle

Found by a model that did not write the code (dsql-1). Release 1bff178b ran such a run, since it did not order jobs by location.

- **Status:** open. No fix was built. Both jobs fail, and nothing is written.
- **Symptom:** One file reads the previous day of a directory by path. Another reads its output and writes the directory's current day. The run fails as a cycle if the filter uses `- INTERVAL 1 DAY`, `- 1`, `to_date` or a subquery, or is above a temporary view.
- **Cause:** `RowScopes` derives the partitions from the text and evaluates only literals, casts to `DATE`, `date_add` and `date_sub`. Any other filter reads the whole directory, so `LocationOrdering` moves the reader behind the writer. With table names, both releases fail.
- **Left to try:** Evaluate date arithmetic in `RowScopes`. A scope is also a lock, so each form needs proof that the scan prunes the same partitions under every setting; subqueries and views would remain. Dropping the edge instead would let a true cycle read stale rows.
- **Test:** `RunControlTest.pathReadOfThePreviousDayClosesNoCycle` is expected to fail.
