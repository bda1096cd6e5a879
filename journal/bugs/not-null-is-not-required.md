# NOT NULL was not Iceberg's required

Found by a model that did not write the code (iceberg-27 (a)).

- **Symptom:** `DROP NOT NULL` had no effect on Spark's columns, and Spark could write NULL to Willow's.
- **Cause:** The rule was only a table property.
- **Fix:** New columns are required, and `DROP NOT NULL` makes them optional.
- **Test:** `IcebergTest#notNullIsIcebergsRequired`.
- **Cost:** None.
