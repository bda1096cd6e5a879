# A retry lost rows or passed a failed statement

Found by a model that did not write the code (ordering-1, 12, 13, clients-3, 13, tcore-3, operator-20).

- Cause: Statements were matched by text across files, and chained by table locks.
- Fix: A job stores its file, token hash and predecessor (format 7). An ambiguous retry is refused.
- Test: `RunRetryTest`, and `RetrySelectionTest` for operator-20.
