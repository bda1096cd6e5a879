# Date keys of a map were misread from JSON

Found by a model that did not write the code (files-19).

- **Symptom:** The key 2020-01-01 read back as +18262-01-01.
- **Cause:** Like Spark, the writer stores the epoch day, which the reader took for a year. A key that did not parse made the map NULL without counting as malformed.
- **Fix:** Digits are an epoch day, or the microseconds of a timestamp. A key that does not parse follows the option `mode`.
- **Failed attempt:** The first fix took `20240131` for an epoch day under `dateFormat 'yyyyMMdd'`, and missed interval keys (ymem-1, ymem-9). A key that matches the whole pattern now follows it,
  so only a pattern of five digits, such as `yyDDD`, can still take a written epoch day for its own. A nested key fails the query.
  Tests: `jsonMapKeysFollowANumericPattern`, `intervalKeysOfAMapSurviveJson`, `nestedKeysOfAJsonMapFailTheQuery`.
- **Test:** `DirectoryTableTest.dateKeysOfAMapSurviveJson`.
- **Cost:** None.
