# Pages without ORDER BY repeated and omitted rows

Found by a model that did not write the code (acore-7).

- **Symptom:** Ten queries with `LIMIT 100 OFFSET n` returned 710 to 769 of 1,000 rows.
- **Cause:** A query's last `LIMIT` without `ORDER BY` kept the rows that arrived first, so that its tasks could stop early. Stored results broke ties by their columns.
- **Fix:** A limit with a written `OFFSET`, even 0, breaks ties by its columns too.
- **Status:** open for a query's last `LIMIT` without `OFFSET`, whose rows Spark also leaves to chance.
- **Rejected:** Breaking those ties would make `SELECT * FROM t LIMIT 10` read the whole table, and fail on any bad row in it. Keeping the first rows in
  stored order needs an order that managed tables do not have. Neither was built.
- **Test:** `RepeatedEvaluationTest.pagesWithAnOffsetReturnEachRowOnce`. `finalLimitBreaksTiesByItsColumns` is expected to fail.
- **Cost:** Each page reads the whole input.
