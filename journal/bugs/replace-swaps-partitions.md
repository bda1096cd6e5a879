# Replacing a version 1 table swapped partition values

Found by a model that did not write the code (iceberg-7).

- **Symptom:** `day` read as the region, and the reverse.
- **Cause:** Version 1 keeps the earlier order of fields, and values were assigned by position.
- **Fix:** They are matched by column and transform.
- **Test:** `IcebergTest#replacementReordersThePartitionsOfFormatVersion1`.
- **Cost:** None.
