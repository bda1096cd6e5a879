# session_window beside ROLLUP did not merge sessions in subtotals

Found by a model that did not write the code (optimizer-26).

- **Symptom:** 2,400 sessions instead of 1.
- **Cause:** Sessions were computed once, for the keys of all sets.
- **Fix:** Each row is repeated for each set first, and the sessions are those of the set and its keys. A first fix refused the combination, and so also queries that had been right.
- **Test:** `QueryRewriteTest.sessionsMergeWithinEachGroupingSet`.
- **Cost:** The sort for the sessions has each row once per set.
