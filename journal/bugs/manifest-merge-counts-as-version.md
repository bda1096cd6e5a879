# retain_last counted an automatic merge of manifests

Found by a model that did not write the code (vlake-13).

- **Symptom:** `retain_last => 5` kept four versions.
- **Cause:** About every hundredth commit first adds a `replace` snapshot.
- **Fix:** That snapshot has the summary `willow.merging-job`, and is not counted, like a fence.
- **Test:** `IcebergTest#mergesSmallManifestsWithoutChangingTheTablesProperties`.
- **Cost:** None.
