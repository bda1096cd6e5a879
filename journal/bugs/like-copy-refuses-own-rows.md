# A JSON table LIKE a copy with an inherited DEFAULT refused its own rows

Found by a model that did not write the code (elake-1). Release 1bff178b read them, since it inherited no default.

- **Symptom:** After `CREATE TABLE copy AS SELECT` from a column with a `DEFAULT` and `CREATE TABLE export LIKE copy USING json`, scans of `export` were refused.
- **Cause:** An [inherited default](inherited-default-reads-null.md) of a text format serves only inserts, but a managed or Parquet copy did not record
  that its default was inherited. `LIKE` passed it on as a declared one.
- **Fix:** The column property `inherited` records it, and follows `LIKE` and `RENAME COLUMN`.
- **Test:** `DirectoryTableTest.jsonTableLikeACopyWithAnInheritedDefaultReadsItsOwnRows`.
- **Cost:** As in the copy itself, another writer's text record without the column reads NULL.
