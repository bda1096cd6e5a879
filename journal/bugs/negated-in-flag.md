# NOT of a flag kept the rows whose IN subquery is unknown

Found by models that did not write the code (optimizer-10, ysql-3, ysql-4).

- **Symptom:** `WHERE NOT flag` and `(x IN (...)) = false` gave 5 rows instead of none.
- **Cause:** An unknown `IN` became false before the negation. Spark does that too, but only after its optimizer has moved the negation.
- **Failed attempts:** Three versions imitated that optimizer: they followed the flag through the operators that Spark inlines or pushes a
  filter through, and bound `NOT IN` there. Each left cases that were wrong both by Spark and by the standard, such as `NOT flag OR x > 9`
  above `DISTINCT`, and the second changed select lists above joins to a value that neither gives.
- **Fix:** `InFlags` traces each negated condition to its `IN` subqueries, through all operators. If it finds any, the statement is bound
  again, and those subqueries have the standard's three values. All others stay false when unknown, as in Spark.
- **Test:** `SparkCompatibilityTest`: the cases with `NOT f` in `spark-function-queries.txt`, where Spark agrees with the standard, and in
  `standard-sql-queries.txt`, where it does not.
- **Cost:** A second binding of such a statement, and a second mark join for each negated flag.

## Spark's result depends on its plan

`flags` is `SELECT id IN (SELECT int(NULL)) AS f FROM range(n)`, in Spark 4.1.2.

| Query | Spark | Standard and Willow |
|---|---|---|
| `SELECT NOT f FROM flags` | false | NULL |
| `SELECT NOT f FROM flags CROSS JOIN range(1)` | true | NULL |
| `SELECT * FROM flags WHERE NOT f` | No row | No row |
| The same with `LIMIT 1` inside `flags` | One row | No row |
| `(id IN (SELECT int(NULL))) = false` | false | NULL |
| The same without the optimizer rule `SimplifyBinaryComparison` | true | NULL |
