# Two tests depended on earlier tests and on a probe's timing

Found by a model that did not write the code, which ran the shared cluster's test classes in another order.

- **Symptom:** `TableDefinitionTest.renamedTableIsOrderedBeforeTheReadersOfItsNewName` failed after `RunControlTest` in the same JVM.
  `CatalogSettingTest` failed when its client was pointed at the coordinator that has the catalog.
- **Cause:** The pattern `renam*` also matched the other test's database `renamed`. A client keeps the coordinator that last answered its probe first, and that one plans its queries.
- **Fix:** The pattern is `renami*`, and the client knows only the first coordinator. The assertions are unchanged.
- **Cost:** None; the product is unchanged.
