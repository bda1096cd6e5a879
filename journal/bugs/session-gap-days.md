# A session gap of '1 day' was 24 hours

Found by a model that did not write the code (optimizer-14).

- **Symptom:** One session instead of two at a daylight saving transition.
- **Cause:** The gap was converted to microseconds.
- **Fix:** Each row ends at its time plus the calendar interval. A first attempt parsed the gap like an interval literal, which also has
  fixed days.
- **Test:** `SparkCompatibilityTest`, section "RANGE frames near the limit of a decimal, at the end of a month and at a change of the time
  zone offset" of `spark-jobs.txt`.
- **Cost:** One more window call for a gap with days.
