# Readers committed stale rows

Found by a model that did not write the code (ordering-3 to 5, 16, 23, leads-11, clients-19, 25, K14).

- Cause: Files, targets and views were identified by unresolved names, and cycles dropped edges.
- Fix: Names resolve as in SQL, views at the reader's position, and a cycle through a location fails.
- Test: `JobOrderingTest`, `RestRequestTest`.
