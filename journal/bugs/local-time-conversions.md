# Conversions of local times differed from Spark in a session time zone

Found by a model that did not write the code (functions-11).

- **Symptom:** `to_date(ntz, pattern)` gave another day than Spark in New York, and `timestamp - date` differed by an hour if the date's midnight does not exist.
- **Cause:** With a pattern, Spark keeps the microseconds of an instant or a local time unconverted. It also casts the date to the type of the other operand first.
- **Fix:** Both rules are copied.
- **Test:** The cases of `to_date`, `to_timestamp` and Sao Paulo at the end of `spark-function-queries.txt`, in `SparkCompatibilityTest`.
- **Cost:** None.
