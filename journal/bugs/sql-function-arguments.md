# Calls of SQL functions differed from Spark

Found by a model that did not write the code.

- **Symptom:** A temporary function named `product` was replaced by the aggregate. `NOT` of a parameter made an unknown `IN` true. Arguments were cast in the caller's time zone, and always in ANSI mode. A returned `CHAR` argument kept its padded comparison.
- **Cause:** Aggregates were recognized by name alone. The body is bound over placeholders, and the substitution lost or kept what was recorded about them.
- **Fix:** A user's function hides an aggregate. Both casts use the settings of the definition, as Spark 4.1.2 does in either ANSI mode. `InFlags` follows a placeholder to its argument, and the result is a plain string.
- **Test:** `SparkCompatibilityTest.functionCallMatchesSpark` and `functionCastsInTheAnsiModeOfItsDefinition`.
- **Cost:** None measured.
