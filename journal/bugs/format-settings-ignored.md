# ORC and Avro settings that change rows were ignored

Found by a model that did not write the code (formats-1, 3).

- **Symptom:** With `convertMetastoreOrc=false`, a query skipped the rows in `HIVE_UNION_SUBDIR_n`, and a rewrite through a staging table then deleted them. `spark.sql.orc.mergeSchema` had no effect, and Parquet's setting applied to ORC. A proleptic default calendar was ignored.
- **Cause:** Any unknown setting or property was accepted, and the lists of known ones predate both formats.
- **Fix:** `FormatSettings` closes the libraries' namespaces: a setting is applied, is listed as having no effect on rows, or is refused. The names come from the constants in Spark 4.1.2's jars. A table's properties are checked against the harmful names only, since other programs store metadata there. They are checked at each read and write instead of when options are parsed, so that stored tables are covered and can still be altered. A skipped subdirectory is refused whenever Spark would use Hive's reader for the format, also for `JsonSerDe`.
- **Test:** `FormatSettingsTest`; `OrcAvroTableTest.refusesASubdirectoryThatHivesOrcReaderWouldRead`, `mergesSchemasByTheSettingOfTheirFormat`, `refusesAPropertyThatChangesRowsUntilItIsRemoved`.
- **Cost:** A mistyped setting in those namespaces is refused. An earlier release's table `USING orc` with a stray subdirectory is refused under that setting too, since its entry does not record the syntax. The codec settings stay without effect.
