# A date after the year 9999 had a sign under the legacy parser policy

Found by a model that did not write the code.

- **Symptom:** With `timeParserPolicy=LEGACY`, the cast to a string gave `+10000-01-01`, and `10000-01-01` in Spark. Spark 4.1.2 also gives the
  year of the era (`0045` for the year -44), and 1582-10-15 for the ten days before it. Its casts of timestamps ignore the policy.
- **Cause:** `Dialect.configureCall` did not pass the policy to casts.
- **Fix:** It passes the policy to casts from dates to strings, also inside nested values.
- **Test:** `SparkCompatibilityTest.dateCastToAStringFollowsTheLegacyParserPolicy`.
- **Cost:** Under that policy, the optimizer's rules do not look into such a cast. Constants are still folded.
