# Dropping a field of a map's key left equal keys

Found by a model that did not write the code (leads-16).

- **Symptom:** A map had one key twice.
- **Cause:** `ColumnEvolution` treated a key like any struct.
- **Fix:** It refuses the change, as Iceberg does.
- **Test:** `TableDefinitionTest.fieldOfAMapKeyCannotBeDropped`.
- **Cost:** None.
