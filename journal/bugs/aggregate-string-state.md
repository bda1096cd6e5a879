# aggregate failed for a result of 60 KB

Found by a model that did not write the code (leads-16).

- **Symptom:** "The row needs 0.0 MB".
- **Cause:** `ReduceNode` kept every step's string.
- **Fix:** It compacts the states whenever half of the free scratch memory is used.
- **Test:** `SparkCompatibilityTest`, section "aggregate keeps only the current state of a string" of `spark-jobs.txt`.
- **Cost:** None.
