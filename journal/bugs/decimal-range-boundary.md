# A RANGE frame was empty near a decimal type's maximum

Found by a model that did not write the code (optimizer-12).

- **Symptom:** Counts of 0, or an overflow in ANSI mode.
- **Cause:** The boundary was cast back to the key's type.
- **Fix:** It is clamped. A frame that excludes the current row widens the key instead, because clamping would add the rows with the extreme
  value.
- **Test:** `SparkCompatibilityTest`, section "RANGE frames near the limit of a decimal, at the end of a month and at a change of the time
  zone offset" of `spark-jobs.txt`.
- **Cost:** None.
