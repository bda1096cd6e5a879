# A file without a column read NULL instead of its inherited DEFAULT

Found by a model that did not write the code (a lead of dsql), and reproduced against Spark 4.1.2.

- **Status:** fixed. No fix is possible for the text tables of earlier releases, whose own records omit NULLs; that is [a documented limit](../../docs/files.md#directories).
- **Symptom:** A directory table [inherits a default](query-drops-defaults.md) through `CREATE TABLE AS`, and another writer adds a file without that column. Willow read NULL. Spark reads the default with which the source's column was created.
- **Cause:** An inherited default served only inserts, so the read was not [refused](missing-value-with-default.md).
- **Fix:** A Parquet table treats it as a declared default. The table's own files have every column, so they are never refused.
- **Failed attempt:** The first version of the inheritance refused such reads in every format. That made a JSON copy unreadable, because its writer omits NULL values. A CSV table's own file has short records if a value has a line break.
- **Second fix:** Scans read the default instead of refusing it, also a declared one. `CREATE TABLE` evaluates it into the column property `initial-value`. A Parquet file without the column
  gets it like a partition value, and `MissingValues` fills CSV and JSON records. The JSON writer keeps the NULLs of such columns. Managed tables record `initial-default` on
  `SET DEFAULT` and `DROP DEFAULT`, and a copy inherits both defaults.
- **Measured in Spark 4.1.2:** It writes `"b":null` for such a column. A malformed CSV field has the default, and a malformed JSON record none. A copy reads the dropped default, and NULL for one that was only set.
- **Test:** In `DirectoryTableTest`: `recordWithoutAColumnHasItsInheritedDefault`, `parquetFileWithoutAColumnHasItsInheritedDefault`, `missingColumnsHaveTheDefaultsWithWhichTheirSourceWasCreated`.
- **Cost:** A scan of such a column reads every footer while planning. A default that the planner cannot fold to a primitive constant, or that an earlier release declared, is still refused where a record lacks the column.
