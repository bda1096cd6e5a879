# GROUP BY ALL with an integer key returned a row for no input

Found by a model that did not write the code (optimizer-16).

- **Symptom:** `(1, 0)` instead of no row.
- **Cause:** Integer constants were dropped, so that they would not be read as positions.
- **Fix:** They stay keys, inside a cast.
- **Test:** `SparkCompatibilityTest`, section "A grouping key replaces only the expression that is written like it" of `spark-jobs.txt`.
- **Cost:** None.
