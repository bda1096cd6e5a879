# A Hive table without STORED AS was Parquet, and its overwrite mode spread

Found by a model that did not write the code (vlake-2, vlake-3).

- **Symptom:** `USING hive OPTIONS (fileFormat 'textfile')` replaced text files by Parquet. Under `createHiveTableByDefault`, a REST catalog's table overwrote dynamically, and so did `LIKE hive_table USING parquet`.
- **Cause:** The provider's options and Hive's default format were ignored. The parser did not know the target's catalog, and `LIKE` inherited the mode as a file option.
- **Fix:** With a location, the options and `hive.default.fileformat` decide the format. The other two tables get no mode.
- **Test:** `DirectoryTableTest#hiveTableWithoutStoredAsIsText`, `#createLikeWithAFormatDoesNotInheritTheOverwriteMode`, `IcebergTest#hiveTablesByDefaultDoNotMakeAnOverwriteDynamic`.
- **Cost:** A statement that relied on Parquet needs `STORED AS PARQUET`. A text table refuses a `.parquet` file instead of returning its bytes.
