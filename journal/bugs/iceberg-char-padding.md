# Spark missed Willow's CHAR values in Iceberg tables

Found by a model that did not write the code (leads-9 (char)).

- **Symptom:** Filters and partition overwrites of the two engines missed each other's rows.
- **Cause:** Willow padded the values, and Spark does not.
- **Fix:** A new CHAR(n) column of an Iceberg table is a VARCHAR(n). Existing columns stay padded, like their rows.
- **Test:** `IcebergTest#charColumnIsStoredWithoutPadding`.
- **Cost:** None.

A later report of padding did not reproduce. In 20 forms of creating, changing and writing such a column, neither Willow nor Spark 4.1.2 padded a value.
Willow enforces the length and Spark does not. Columns that an earlier release created are still padded.
