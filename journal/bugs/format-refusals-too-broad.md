# New format checks refused what had worked

Found by a model that did not write the code (v-formats-3 to 5).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An upgraded coordinator did not start with an ORC tuning default | Each unlisted name was refused | Those names are listed, and a default that Spark 4.1.2 does not know is ignored | `FormatSettingsTest.acceptsAClusterDefaultThatSparkIgnores` |
| A table with `orc.proleptic.gregorian` was unreadable | Reads checked the property | Reads follow the calendar that each file states | `OrcAvroTableTest.readsAnExistingTableWithTheProlepticProperty` |
| Two different codec properties blocked INSERT | All options of the table and of a new partition were compared | Tuning options are omitted | `HiveMetastoreTest.insertsAlthoughAPropertyOverridesTheCodec` |
| `convertMetastoreOrc=false` failed a `USING orc` table with a subdirectory | The definition did not record the syntax | The option `data-source` | `OrcAvroTableTest.skipsASubdirectoryOfADataSourceWhateverHivesReaderIs` |
| A table of `_col0` files failed after `ADD COLUMNS` | The table's columns decided the refusal | Only a named file without `_col0` is refused | `OrcAvroTableTest.readsUnnamedOrcColumnsAfterAddColumns` |
| `SET orc.force.positional.evolution=true` was refused | Only a table's option was applied | It is the default of each ORC table, as in Spark 4.1.2. Spark ignores a `SET` with the prefix `spark.hadoop.`, which stays refused; as a default it is applied | `OrcAvroTableTest.positionalSettingIsTheDefaultOfEachOrcTable` |

- **Open:** An earlier release's entry lacks `data-source`, so its subdirectory is still refused: skipping that of a Hive table lets a rewrite delete rows. A table that has both `_col0` and the names of newer files gives NULL for those names if a query scans only the older files.
