# HAVING evaluated a nondeterministic function again

Found by a model that did not write the code.

- **Symptom:** `SELECT score(sum(x)) AS value ... HAVING value < 0.5` returned larger values. An argument that a SQL function used in two branches had two values.
- **Cause:** An alias or a parameter was replaced by its expression.
- **Fix:** Such an alias, and a repeated nondeterministic part of a function call, become one column.
- **No bug:** Spark 4.1.2 also evaluates such a function again for each reference to a view and each clause of a multi-insert: 0 of 100 values matched in both. A random Python `udf` that is not declared nondeterministic failed its own filter there in 274 of 534 rows.
- **Test:** `UserCallPlanTest.nondeterministicCallIsEvaluatedOnceAndStored`.
- **Cost:** That argument is evaluated for every row, also if the call is in a branch. It is refused in the condition of an outer join.
