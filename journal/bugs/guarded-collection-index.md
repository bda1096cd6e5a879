# An index into a collected list failed in an untaken branch

Found by a model that did not write the code (optimizer-22).

- **Symptom:** "Arithmetic overflow in a cast" for a row that `CASE` excludes.
- **Cause:** The index became a join key, which every row evaluates.
- **Fix:** The key gives NULL on errors. The original expression stays in its branch and fails there.
- **Test:** `SparkCompatibilityTest`, section "An index into a collection fails only in the branch that a row takes" of `spark-jobs.txt`.
- **Cost:** None.
