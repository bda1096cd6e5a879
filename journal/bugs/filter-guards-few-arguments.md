# An aggregate failed on rows that its FILTER excludes

Found by a model that did not write the code (asql-3).

- **Symptom:** `max(tags[0]) FILTER (WHERE size(tags) > 0)` failed on an empty array.
- **Cause:** Only a division or an explicit cast of a string was guarded by the filter.
- **Fix:** Each argument is guarded unless `Infallibility` proves it safe, and so are implicit casts of strings and `WITHIN GROUP`.
  The sort keys of `min_by`, `max_by` and `collect_list` keep the former rule: calls with different filters must share their key to break ties alike.
  Spark fails on `max_by(id, id % qty) FILTER (WHERE qty > 0)` too.
- **Test:** `SparkCompatibilityTest`, the section on `FILTER` at the end of `spark-jobs.txt`.
- **Cost:** Calls with different filters no longer share such an argument.
