# CACHE TABLE did not keep current_timestamp()

Found by a model that did not write the code (vlake-16).

- **Symptom:** A script loaded rows with a cached load time, deleted the rows older than that time, and so emptied the table.
- **Cause:** Each statement evaluates a cached query again. Only random values were refused.
- **Fix:** `CACHE TABLE` refuses a query that reads the time of day, and names `CREATE TABLE AS`.
  The current date stays allowed and is documented: it changes only at midnight, and many harmless filters use it.
- **Regression of the fix (wsql-1):** At first only the reader failed, possibly after a `TRUNCATE`, and so did jobs of earlier releases.
- **Status:** open if a stored view reads the clock (wsql-2). The statement starts no job, so nothing reads the view's text. Refusing its first reader was undone, because a `TRUNCATE` may precede that.
  `ScriptTest.cachedStoredViewKeepsItsTime` is expected to fail.
- **Rejected:** The run's start as the cached time would change in a retry, which then deletes the same rows.
- **Test:** `ScriptTest.cachedQueryThatReadsTheClockIsRefused`.
- **Cost:** Such scripts need a table.
