# A file without a column read NULL instead of its inherited DEFAULT

Found by a model that did not write the code (a lead of dsql), and reproduced against Spark 4.1.2.

- **Status:** open for CSV and JSON.
- **Symptom:** A directory table [inherits a default](bug-query-drops-defaults.md) through `CREATE TABLE AS`, and another writer adds a file without that column. Willow read NULL. Spark reads the default with which the source's column was created.
- **Cause:** An inherited default served only inserts, so the read was not [refused](bug-missing-value-with-default.md).
- **Fix:** A Parquet table treats it as a declared default. The table's own files have every column, so they are never refused.
- **Failed attempt:** The first version of the inheritance refused such reads in every format. That made a JSON copy unreadable, because its writer omits NULL values. A CSV table's own file has short records if a value has a line break.
- **Left to try:** Inherit the source's initial default separately from its current one, which a managed table does not record. Write explicit JSON nulls for such columns, and read the default instead of refusing.
- **Test:** In `DirectoryTableTest`: `parquetFileWithoutAColumnThatInheritedADefaultIsRefused`; `jsonRecordWithoutAColumnHasItsInheritedDefault` is expected to fail.
- **Cost:** A scan of such a column reads every footer while planning. The current default is what counts: one that the source got only by `SET DEFAULT` is refused, where Spark reads NULL. After the source's `DROP DEFAULT`, Willow still reads NULL, and Spark the dropped default.
