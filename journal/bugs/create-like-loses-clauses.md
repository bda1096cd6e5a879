# CREATE TABLE LIKE lost the format, options and overwrite mode

Found by a model that did not write the code (leads-2, ordering-20).

- **Symptom:** An insert wrote Parquet into a CSV directory, and an overwrite deleted the other partitions.
- **Cause:** `planTableLike` dropped the source's properties. `STORED AS` implied the dynamic mode only beside `PARTITIONED BY`, and that property could exist in two spellings.
- **Fix:** A table with a `LOCATION` inherits a declared directory table's format and options. The mode has one spelling.
- **Test:** `DirectoryTableTest.createLikeInheritsFormatAndOptions` and `dynamicOverwriteModeOfATableKeepsOtherPartitions`.
- **Cost:** None.
- **Failed attempt:** In the first fix, an inherited `sep` overrode the statement's `delimiter` (xfiles-6).
