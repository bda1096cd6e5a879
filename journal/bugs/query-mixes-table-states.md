# A query saw a later commit without an earlier one

Found by a model that did not write the code (dcore-5).

- **Symptom:** A client ran `INSERT INTO managed; INSERT INTO directory` while one S3 listing of a query was slow. The query counted 10 and 11 rows, a state that never existed. Tables of REST catalogs had the same fault.
- **Cause:** Admission pins a query's tables in the catalog, but only planning pins a directory's log or a REST table. Appends did not wait for queries.
- **Fix:** `UnplannedQueries`. A query of several tables, one of them unpinned, logs that it is planned before it starts a task. That table's writer waits for the entry if another input of the query may have changed.
  After 30 s the writer ends the query with `FILE_CHANGED` if such a change is confirmed, and the query's coordinator submits it again.
- **Rejected:** Waiting for the query's end lets a slow client block appends. Restarting without a wait starves a query beside constant appends.
- **Test:** `QueryIsolationTest`.
- **Cost:** One log round trip for such a query, and up to 30 s for the writer. The query fails if in five attempts its planning takes over 30 s while two of its tables change.
