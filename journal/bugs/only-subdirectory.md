# A table's location became its only subdirectory

Found by a model that did not write the code (files-23).

- **Symptom:** After `logs/` was attached with only `2026/`, the files of `2027/` were ignored.
- **Cause:** Inference stored the partitions' base path.
- **Fix:** The given path is stored too, and data beside the subdirectory fails the query, as a new `attach` does.
- **Test:** `HiveConnectorTest.partitionsBesideTheOnlySubdirectoryFailTheQuery`.
- **Cost:** Tables of earlier releases lack the given path, and must be attached again.
