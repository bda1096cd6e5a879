# The median of -0.0 depended on the plan

Found by a model that did not write the code.

- **Symptom:** It was 0.0 if the planner counted equal values first.
- **Cause:** That made the value a grouping key, which is normalized.
- **Fix:** The histogram takes a floating-point value from a row of its group.
- **Test:** `SparkCompatibilityTest.medianKeepsTheSignOfZero`.
- **Cost:** One more measure in such a histogram.
