# CACHE TABLE did not keep current_timestamp()

Found by a model that did not write the code (vlake-16).

- **Symptom:** A script loaded rows with a cached load time, deleted the rows older than that time, and so emptied the table.
- **Cause:** Each statement evaluates a cached query again. Only random values were refused.
- **Fix:** A statement that reads the clock through a cached query fails, and names `CREATE TABLE AS`. `current_date()` stays allowed and is
  documented: it changes only at midnight, and many harmless filters use it.
- **Rejected:** The run's start as the cached time would change in a retry, which then deletes the same rows.
- **Test:** `ScriptTest.cachedQueryThatReadsTheClockIsRefused`.
- **Cost:** Such scripts need a table.
