# to_csv of a wide struct exhausted the heap

Found by a model that did not write the code (memory-4).

- **Symptom:** `to_csv(struct(*))` of 3,000 columns ended the coordinator.
- **Cause:** Each field access repeated the whole constructor.
- **Fix:** The constructor's arguments are used directly.
- **Test:** `SparkCompatibilityTest.toCsvOfAThousandColumnsFitsASmallWorker`.
- **Cost:** None.
