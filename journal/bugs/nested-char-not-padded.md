# A CHAR inside a struct, array or map was not padded, or was refused

Found by a model that did not write the code (formats-5, v-formats-4).

- **Symptom:** A Hive table's nested CHAR lacked its trailing spaces. An ORC path with one could not be read, even if its values filled it.
- **Cause:** Only a column had a length. The first fix refused the inferred case, since padding alone seemed to break comparisons.
- **Fix:** That guess was wrong. Spark 4.1.2 pads a nested CHAR when it reads, and then compares it as a plain string: `s.c = 'a'` is false, for a field, an element and a map key. So padding is all that it takes. `NestedChars` has the lengths by path, from the metastore's types, Spark's schema, an Avro schema or an ORC footer, and the binder pads them above the scan.
- **Test:** `HiveMetastoreTest.padsNestedCharsAsSparkDoes`, which compares with Spark; `OrcAvroTableTest.padsANestedCharOfAHiveTablesAvroSchema`.
- **Cost:** Such a column is rebuilt for each row. An ORC table that an earlier release has inferred recorded no nested lengths, and is padded only after it is defined again.
