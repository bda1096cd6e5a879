# A view over a join swapped columns after ALTER COLUMN FIRST

Found by a model that did not write the code (ordering-24).

- **Symptom:** `(200, 1)` instead of `(1, 200)`.
- **Cause:** A star with a repeated name was fixed by position.
- **Fix:** The view's text lists its query's column names, and `ViewOutputs` selects them by name and occurrence.
- **Test:** `TableDefinitionTest.viewWithARepeatedColumnNameKeepsItsColumns`.
- **Cost:** An existing view lacks the list until it is created again.
