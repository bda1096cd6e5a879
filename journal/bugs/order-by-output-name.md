# An expression in ORDER BY read the input column of an output name

Found by a model that did not write the code (optimizer-25).

- **Symptom:** `ORDER BY abs(x) LIMIT 1` gave another row.
- **Cause:** Only aliases took precedence inside an expression.
- **Fix:** So do the outputs that a generator, a star or a cast names.
- **Test:** `SparkCompatibilityTest`, section "An expression in ORDER BY prefers output columns" of `spark-jobs.txt`.
- **Cost:** None.
