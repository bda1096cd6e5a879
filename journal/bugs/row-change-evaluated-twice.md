# UPDATE and DELETE skipped rows

Found by a model that did not write the code (execution-2).

- **Symptom:** An `UPDATE` over a CTE with a tied `LIMIT` changed 0 of 10 rows. `DELETE ... WHERE rand(1) < 0.05` deleted a fifth of its
  rows.
- **Cause:** The file query and the row query read different columns, which break ties and feed the random functions.
- **Fix:** Both break the ties of a CTE or view by all its columns. The file query omits conjuncts with random values, because identical
  rows in unread files would change them.
- **Test:** `RepeatedEvaluationTest.updateChangesAllRowsOfALimitWithTies`,
  `RepeatedEvaluationTest.deleteRemovesTheRowsThatASeededConditionSelects`.
- **Cost:** A random condition rewrites every file that the other conjuncts select.
