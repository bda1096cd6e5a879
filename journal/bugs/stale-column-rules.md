# Rules of an earlier column applied to a new one

Found by a model that did not write the code (iceberg-8).

- **Symptom:** After a replacement, or another engine's rename, rows got the old padding, default and NOT NULL.
- **Cause:** The rules were properties keyed by name alone.
- **Fix:** `ColumnProperties` stores the field id beside them, and a replacement removes the old ones. Existing tables get ids at
  their next change of columns or properties.
- **Test:** `IcebergTest#columnRulesFollowTheirColumnAndEndWithIt`.
- **Cost:** One more table property per such column.
