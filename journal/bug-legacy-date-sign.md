# A date after the year 9999 has a sign under the legacy parser policy

Found by a model that did not write the code.

- **Status:** open
- **Symptom:** With `timeParserPolicy=LEGACY`, the cast to a string gives `+10000-01-01`, and `10000-01-01` in Spark. `date_format` and `to_json` agree with Spark.
- **Cause:** `Dialect.configureCall` does not pass the policy to casts.
- **Attempts:** None, for lack of time. Passing it would hide every such cast of a legacy session from the optimizer's rules.
- **Test:** `SparkCompatibilityTest.legacyDateTextHasNoSignAfterTheYear9999`, expected to fail.
