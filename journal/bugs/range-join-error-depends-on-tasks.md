# A range join failed only after a worker was lost

Found by a model that did not write the code (execution-11).

- **Symptom:** A count on four workers, and "Division by zero" on three.
- **Cause:** Each task chooses a hash join or a sorted join, and only the first evaluated the condition for pairs outside the range.
- **Fix:** The indexed inequalities precede every other conjunct that can fail.
- **Test:** `QueryRewriteTest.rangeJoinEvaluatesItsConditionOnTheSamePairsForAnyKeySize`.
- **Cost:** None.
