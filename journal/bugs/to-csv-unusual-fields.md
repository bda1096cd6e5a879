# to_csv differs from Spark for a single NULL and for ten legacy dates

Found by models that did not write the code.

- **Status:** fixed
- **Symptom:** Under `timeParserPolicy=LEGACY`, `to_csv` of a column with the date 1582-10-10 gives `1582-10-20`, and `1582-10-15` in Spark 4.1.2.
  A constant gives `1582-10-10`. Under any policy, a struct whose only field is NULL gives the empty string, and NULL in Spark.
- **Cause:** `CsvCalls` formats a date with `date_format`, whose legacy calendar lacks 1582-10-05 to 1582-10-14. It returns NULL only for a NULL struct.
- **Fix:** `LegacyCalendar` maps the ten days to 1582-10-15 and keeps the time of day, as Spark does for every legacy pattern, so `date_format` and `to_json` changed too.
  An empty record is NULL, except in views from before stored format 7.
- **Test:** `SparkCompatibilityTest.toCsvIsNullOnlyForAnEmptyRecord` and `legacyPatternsFormatASkippedDayAsTheDayAfterTheGap`.
