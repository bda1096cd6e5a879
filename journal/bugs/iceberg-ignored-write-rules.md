# Iceberg writes ignored CLUSTERED BY and accept-any-schema

Found by a model that did not write the code (alake-6, alake-7).

**Status:** refused for new tables with `CLUSTERED BY`, although Spark runs the overwrite. No fix is possible for the tables of earlier releases, which [is a documented limit](../../docs/tables.md#iceberg).

- **Symptom:** A dynamic overwrite replaced all buckets of a table with `CLUSTERED BY`. With `write.spark.accept-any-schema`, `SELECT 19 AS tax, 100 AS net` was stored swapped.
- **Cause:** Spark makes the clause a partition field, and matches columns by name under that property.
- **Fix:** Under the property, a positional insert is refused if a query column has the name of another column,
  or any other name while `spark.sql.iceberg.merge-schema` is set.
  `CLUSTERED BY` is recorded as the property `willow.clustered-by`, under which the commit of a dynamic overwrite is refused, with the remedy, if it would delete a file. The partitioning is unchanged, so no other statement is affected.
- **Test:** In `IcebergTest`: `dynamicOverwriteKeepsTheOtherBucketsOfClusteredBy` (expected to fail), `refusesADynamicOverwriteThatWouldReplaceTheOtherBucketsOfClusteredBy`, `dynamicOverwriteAddsPartitionsToATableWithClusteredBy`, `refusesAnInsertThatSparkWouldMatchByName`.
- **Why earlier tables have no fix:** Those releases dropped the clause while parsing. The metadata of such a table equals that of one created without it, and neither the
  log nor the catalog keeps the statement. Refusing the one would refuse every dynamic overwrite of every older table. Spark sees the same partition spec, so
  on that table it replaces the same rows as Willow; the difference arose once, at the creation.
- **Failed attempt:** Adding the `bucket` field broke statements that had worked on such tables (csql-6), and was undone.
- **Failed attempt:** Refusing during planning, if the table had any rows, also refused new partitions, and so the second clause of a multi-insert into an empty table (efiles-3).
- **Cost:** A dynamic overwrite of a partition with rows is refused even if it would write every bucket, and only after its query has run. Earlier clauses of a multi-insert stay committed.
