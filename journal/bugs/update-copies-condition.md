# UPDATE and MERGE copy their condition for each assigned column

Found by a model that did not write the code (dsql-2). Release 1bff178b has it too.

- **Status:** fixed.
- **Symptom:** An `UPDATE` of 10 columns with 20,000 UUIDs in `IN`, or a `MERGE` that compares 350 columns, exceeds the plan limit of 7.7 MB. That `MERGE` took 19 s with 200 columns, and 130 s to fail with 600.
- **Cause:** `RowClauses.selectColumns` gives each assigned column a `CASE` with the conditions of all clauses, and each copy is bound and serialized.
- **Fix:** If the conditions have over 200 nodes, one select item computes the index of the applying clause, and each column's `CASE` reads it. As an alias of the same `SELECT` it keeps the qualified names of both join inputs. Smaller conditions keep their plan.
- **Test:** `RowChangeTest.updatesManyColumnsUnderALargeCondition` and `mergeAppliesTheFirstOfSeveralLargeConditions`.
