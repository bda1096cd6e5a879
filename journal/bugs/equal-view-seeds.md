# Two references to a view had the same uuid() values

Found by a model that did not write the code (execution-7).

- **Symptom:** 1,000 distinct values in 2,000 rows.
- **Cause:** The seed had the view's name, but not the reference.
- **Fix:** It has the position of each enclosing reference.
- **Test:** `RepeatedEvaluationTest.eachReferenceToAViewHasItsOwnUuids`.
- **Cost:** None.
