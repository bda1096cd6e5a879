# Avro unions, aliases and lengths, and ORC files without names

Found by a model that did not write the code (formats-4 to 8, 10).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Refunds were summed as fees after a union gained a member | Each file numbers its members, and the table's type has no record names | A scan compares the names in its files' headers. A record does not match a union's struct, nor another record of a union | `OrcAvroTableTest.refusesAvroFilesThatNumberTheRecordsOfAUnionDifferently`, `AvroScanTest.refusesARecordThatTheTablesUnionLacks` |
| A reused field name returned the renamed field | Only scanned fields were resolved, and names before aliases | An alias claims its field first | `AvroScanTest.appliesAnAliasBeforeAReusedName` |
| Valid changes of unions failed | No aliases, few promotions, and an eager check | Avro's rules; a missing member fails only its rows | `AvroScanTest.resolvesUnionMembersByAliasAndPromotion` |
| An unused invalid default was an internal error | Copying a field validates it | It is copied without validation | `AvroScanTest.ignoresAnInvalidDefaultThatNoFileNeeds` |
| Hive truncated a value that Willow had written | `char` and `varchar` were taken for STRING | They give the column its length. Nested ones are not written | `OrcAvroTableTest.appliesTheStringLengthsOfAHiveTablesAvroSchema` |
| Files with `_col0` were NULL | The placeholders were merged as names | They are merged last, by position. A stored table with both kinds is refused | `OrcAvroTableTest.matchesTheUnnamedColumnsOfOlderOrcFilesByPosition` |
| A time in 1883 was 7 minutes early | The earlier instant of an overlap | The later one, as in Spark | `OrcAvroTableTest.keepsAnOrcTimestampBesideATransitionBefore1900` |

- **Cost:** A scan of a union's struct reads each file's header on the coordinator.
- **Nested CHAR:** See [its own entry](nested-char-not-padded.md).
- **Rejected:** Storing the members' names with the table would not cover declared tables, existing tables or unsampled files.
