# The catalog's limit lost a table that a script dropped and created again

Found by a model that did not write the code.

**Symptom.** A cluster of 353a5cc7 had 1,500 empty tables with `willow.history.versions=100`, and a heap of 256 MB of which 21 MB were in use.
After the upgrade, `DROP TABLE report; CREATE TABLE report AS ...` committed the drop and refused the creation.

**Cause.** `DefinitionPool` counted every version that a table may keep (74 MB here), and `CatalogLimit` took a creation after a drop for growth.

**Fix.** The estimate counts the retained versions. `Catalog` remembers the last 20,000 names that were dropped or renamed, and their creation is never refused.
A snapshot omits those names, so after a restore the catalog may grow by 1/32 of the limit (16 MB by default) beyond its restored size.
Only drivers read either value: no format and no command's effect has changed.

**Tests.** `CatalogLimitTest.onlyExistingVersionsCount`, `droppedOrRenamedTableIsCreatedAgainAboveTheLimit` and `droppedTableIsCreatedAgainAfterARestore`.
The same review found two gaps in the tests of [the heaps' fixes](coordinator-heaps.md). `CoordinatorLimitsTest.fullCatalogRefusesANewTableButNotADroppedOne` now reaches
the refusal through a job, and `HttpEndpointTest.tableListIsSentBeforeItsLastTableIsDescribed` fails if the table list is built in memory.

## Rejected options

- **The catalog's earlier maximum as its limit:** another table, or one more version of any history, could take the freed bytes between the drop and the creation.
- **Any creation that follows a `DROP TABLE IF EXISTS`:** most scripts would have had no limit.
- **The names in the snapshot:** a cluster has feature level 8 during its upgrade, which is when they are first needed.

## Costs and what remains

[A later fix](catalog-limit-was-bypassed.md) bounds the exemption of removed names, and [another](catalog-limit-forgot-drops-at-a-restart.md) replaces the margin after a restore.

- Writes are never refused, so histories can grow beyond the limit, as in 353a5cc7: by up to 48 KB for each table with 100 versions.
- Above the limit, each restore of a snapshot admits 1/32 of the limit more.
- Above the limit, a creation is still refused if a snapshot was restored since its drop and that margin is used up, or if 20,000 other names were dropped since.
