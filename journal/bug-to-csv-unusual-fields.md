# to_csv differs from Spark for a single NULL and for ten legacy dates

Found by models that did not write the code.

- **Status:** open
- **Symptom:** Under `timeParserPolicy=LEGACY`, `to_csv` of a column with the date 1582-10-10 gives `1582-10-20`, and `1582-10-15` in Spark 4.1.2.
  A constant gives `1582-10-10`. Under any policy, a struct whose only field is NULL gives the empty string, and NULL in Spark.
- **Cause:** `CsvCalls` formats a date with `date_format`, whose legacy calendar lacks 1582-10-05 to 1582-10-14. It returns NULL only for a NULL struct.
- **Attempts:** None was implemented. A cast to a string has Spark's day, but cannot apply the option `dateFormat`. Both changes would also need the
  former rule for the views of earlier releases.
- **Test:** `SparkCompatibilityTest.toCsvOfAnUnusualFieldMatchesSpark` is expected to fail.
