# Pages without ORDER BY repeat and omit rows

Found by a model that did not write the code (acore-7).

- **Status:** no bug. SQL leaves the rows of a `LIMIT` without `ORDER BY` open, and Spark's vary too. The promise of one result covers committed output, whose limits break
  their ties. It is [a documented limit](../../docs/sql.md#differences-from-spark).
- **Symptom:** Ten queries with `LIMIT 100 OFFSET n` return 710 to 769 of 1,000 rows.
- **Cause:** A query's last `LIMIT` without `ORDER BY` keeps the rows that arrive first, so that its tasks can stop early. Stored results break ties by their columns.
- **Failed attempt:** 32894ad5 broke the ties of every limit with a written `OFFSET`. Clients omit it on the first page, which then overlapped the others
  even in a small table (bsql-10), so it was undone.
- **Rejected:** Breaking all ties would make `SELECT * FROM t LIMIT 10` read the whole table, and fail on any bad row in it. Keeping the first rows in
  stored order needs an order that managed tables do not have. Neither was built.
- **Test:** `RepeatedEvaluationTest.pagesWithAnOrderHaveEachRowOnce` and `finalLimitWithoutAnOrderReturnsDistinctRowsOfItsInput`.
