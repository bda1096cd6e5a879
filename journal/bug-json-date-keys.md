# Date keys of a map were misread from JSON

Found by a model that did not write the code (files-19).

- **Symptom:** The key 2020-01-01 read back as +18262-01-01.
- **Cause:** Like Spark, the writer stores the epoch day, which the reader took for a year. A key that did not parse made the map NULL without counting as malformed.
- **Fix:** Digits are an epoch day, or the microseconds of a timestamp. A key that does not parse follows the option `mode`.
- **Test:** `DirectoryTableTest.dateKeysOfAMapSurviveJson`.
- **Cost:** None.
