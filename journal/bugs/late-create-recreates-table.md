# A late CREATE TABLE request recreates a dropped table

Known by reading (K15), and shown by a model that did not write the code.

**Status:** no fix is possible within the REST protocol. It is [a documented limit](../../docs/tables.md#commits-to-a-rest-catalog).

- **Symptom:** A request that arrives after its retry and after a later `DROP TABLE` creates the table again.
- **Cause:** The protocol allows one precondition for a creation, that the name is free, and the drop has made it true again.
- **Considered:** No other requirement can be added: the reference catalog rejects it. Creating under a temporary name and renaming would fence it, but
  every `CREATE TABLE` would need the right to rename, and catalogs tie a staged table and its location to its name. No real catalog was
  available to test that, and a failure would break plain use, while this bug needs a request that outlives two statements.
- **Why no protocol is safe:** After the drop, the catalog is in the state that it had before the creation, so it accepts the same requests again.
  Only an entry that stays forever could prevent that. A temporary name without one makes it worse: a repeated request then creates a second
  table with the live one's location at once, and purging that deletes live data.
- **Optional features do not close it:** `Idempotency-Key` makes a catalog ignore a copy of one request for a limited time, but a retry is another request, with a new
  table UUID. A late `register` would fail once its metadata file is deleted, but that endpoint is optional, and needs other rights than a creation.
- **Harm:** The table has the rows of its committed job again. A later table of the same name makes the request fail, so no data is replaced.
- **Test:** `IcebergCommitTest#lateCreationSucceedsOnlyWhileTheNameIsFree`.
