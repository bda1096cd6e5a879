# The legacy time parser wrote wrong fractions

Found by a model that did not write the code (functions-2).

- **Symptom:** `.987654` was stored as `.000987` in CSV and JSON.
- **Cause:** `SimpleDateFormat` prints milliseconds for any number of `S`.
- **Fix:** For CSV and JSON fields, `LegacyDatePattern` holds the fraction apart, parses leniently and falls back to a cast.
- **Test:** `DirectoryTableTest.legacyTimeParserKeepsTheWrittenFraction`.
- **Cost:** None.
- **Failed attempt:** The first fix made file scans drop the legacy parser for `S` and `SS` (xfiles-3). They now share `FractionCalendar`.
