# New format checks refused what had worked

Found by a model that did not write the code (v-formats-3 to 5).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An upgraded coordinator did not start with an ORC tuning default | Each unlisted name was refused | Those names are listed, and a default that Spark 4.1.2 does not know is ignored | `FormatSettingsTest.acceptsAClusterDefaultThatSparkIgnores` |
| A table with `orc.proleptic.gregorian` was unreadable | Reads checked the property | Reads follow the calendar that each file states | `OrcAvroTableTest.readsAnExistingTableWithTheProlepticProperty` |
| Two different codec properties blocked INSERT | All options of the table and of a new partition were compared | Tuning options are omitted | `HiveMetastoreTest.insertsAlthoughAPropertyOverridesTheCodec` |
| `convertMetastoreOrc=false` failed a `USING orc` table with a subdirectory | The definition did not record the syntax | The option `data-source`, which `LIKE` passes on | `OrcAvroTableTest.skipsASubdirectoryOfADataSourceWhateverHivesReaderIs` |
| A table of `_col0` files failed after `ADD COLUMNS` | The table's columns decided the refusal | Only a named file without `_col0` is refused | `OrcAvroTableTest.readsUnnamedOrcColumnsAfterAddColumns` |
| `SET orc.force.positional.evolution=true` was refused | Only a table's option was applied | It is the default of each ORC table, as in Spark 4.1.2. Spark ignores a `SET` with the prefix `spark.hadoop.`, which stays refused; as a default it is applied | `OrcAvroTableTest.positionalSettingIsTheDefaultOfEachOrcTable` |

- **Open:** An earlier release's entry lacks `data-source`, so its subdirectory is still refused: skipping that of a Hive table lets a rewrite delete rows.
- **Names of newer files:** A table with both `_col0` and those names gave NULL for them if a query scanned only the older files. The sample that has added the names now also refuses a scan of them (`OrcAvroTableTest.matchesTheUnnamedColumnsOfOlderOrcFilesByPosition`).
- **No bug:** Spark's files with `orc.proleptic.gregorian=true` were thought to differ in Willow. Spark 4.1.2 writes 1000-01-01 as 1000-01-06 from row 1,024 on, and reads that itself. For 3,000 dates and timestamps from the year 1 on, in UTC, Amsterdam and Los Angeles, Willow's values equal Spark's.
