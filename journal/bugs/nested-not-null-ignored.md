# NOT NULL on a field of a struct was ignored

Found by a model that did not write the code (iceberg-27b).

- **Symptom:** `STRUCT<a: INT NOT NULL>` was accepted, and stored NULL.
- **Cause:** Types have no nullability, and a rule is a property of a top-level column.
- **Fix:** A column definition with it is refused, like a nested `CHAR`. Required fields that another engine has declared in an Iceberg table are enforced as before.
- **Test:** `IcebergTest#refusesNotNullOnAStructField`.
- **Cost:** Such a definition needs the clause removed.
