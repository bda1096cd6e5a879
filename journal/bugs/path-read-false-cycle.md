# A path read of another partition closes a dependency cycle

Found by a model that did not write the code (dsql-1). Release 1bff178b ran such a run, since it did not order jobs by location.

- **Status:** open for a filter with a subquery or another function, or above a temporary view. Both jobs fail, and nothing is written.
- **Symptom:** One file reads the previous day of a directory by path. Another reads its output and writes the directory's current day. The run fails as a cycle if the filter uses `- INTERVAL 1 DAY`, `- 1`, `to_date` or a subquery, or is above a temporary view.
- **Cause:** `RowScopes` derives the partitions from the text and evaluates only literals, casts to `DATE`, `date_add` and `date_sub`. Any other filter reads the whole directory, so `LocationOrdering` moves the reader behind the writer. With table names, both releases fail.
- **Fix:** `RowScopes` also evaluates `date`, `to_date` without a pattern, and a date plus or minus an integer or `INTERVAL n DAY`. A scope is also a lock, so the scan must prune the same
  partitions: `EXPLAIN` shows each form folded to a literal, also in another time zone, without ANSI mode and under the legacy parser.
- **Left to try:** Filters above views. Dropping the edge instead would let a true cycle read stale rows.
- **Test:** `RunControlTest.pathReadOfThePreviousDayClosesNoCycle` and `RowScopesTest.computedDayIsRead`.
