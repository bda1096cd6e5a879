# A cached view sees writes to the table of its subquery

Found by a model that did not write the code, while it compared [the cached time](bug-cached-clock.md) with Spark.

- **Status:** open
- **Symptom:** After `CACHE TABLE batch AS SELECT * FROM source WHERE id > (SELECT max(id) FROM target)` and an insert of `batch` into `target`,
  `batch` is empty. Spark 4.1.2 keeps its rows if `target` is a Parquet table. It evaluates the view again, as Willow does, if `target` is an Iceberg table
  or is read in `FROM` or in a CTE.
- **Cause:** Willow stores no rows for a cached view. Each job evaluates it on the current tables.
- **Attempts:** None was implemented. Keeping the rows needs a table that lives as long as the session, since an overwrite deletes a directory table's files.
  A refusal would come after the write has committed, and would break scripts that read the view again but do not depend on the subquery's result.
- **Test:** `CachedViewTest.cachedViewKeepsItsRowsAfterAWriteToTheTableOfItsSubquery` is expected to fail.
