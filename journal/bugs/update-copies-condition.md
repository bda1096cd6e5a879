# UPDATE and MERGE copy their condition for each assigned column

Found by a model that did not write the code (dsql-2). Release 1bff178b has it too.

- **Status:** open. No fix was built. The job fails, and nothing is written.
- **Symptom:** An `UPDATE` of 10 columns with 20,000 UUIDs in `IN`, or a `MERGE` that compares 350 columns, exceeds the plan limit of 7.7 MB. That `MERGE` took 19 s with 200 columns, and 130 s to fail with 600.
- **Cause:** `RowClauses.selectColumns` gives each assigned column a `CASE` with the conditions of all clauses, and each copy is bound and serialized.
- **Left to try:** Compute the index of the applying clause once, in a projection below the columns. That must keep the qualified names of both join inputs, the lazy evaluation of later conditions and `InPlaceRewrite`, and the optimizer must not inline it again. It changes the plan of every row change.
- **Test:** `RowChangeTest.updatesManyColumnsUnderALargeCondition` is expected to fail.
