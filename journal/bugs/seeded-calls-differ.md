# Two calls of rand(7) in one row differed

Found by a model that did not write the code (execution-8).

- **Symptom:** 319 of 1,000 rows were in both or neither of two complementary samples.
- **Cause:** The hash covered the columns that earlier expressions had added.
- **Fix:** It covers only `SourceColumns`.
- **Test:** `SparkCompatibilityTest`, section "Random values and windows see the rows of their own select list" of `spark-jobs.txt`.
- **Cost:** Seeded values change where computed columns were hashed.
