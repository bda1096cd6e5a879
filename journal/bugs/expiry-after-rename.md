# Expiry did not wait for readers of an earlier name

Found by a model that did not write the code (iceberg-24).

- **Symptom:** The reader failed with a missing file.
- **Cause:** Readers were found by the current name.
- **Fix:** They are also found by the location of their pinned record.
- **Test:** `IcebergTest#readerKeepsItsMetadataAndDataFilesThroughARename`.
- **Cost:** None.
