# A name resolved to the wrong one of a temporary view and a table

Found by a model that did not write the code (ordering-7).

- Symptom: A later temporary view replaced the table that an earlier one read. `ALTER VIEW` of a temporary view overwrote a stored view.
- Cause: Views shared the live map of all temporary views, and `ALTER VIEW` and `LIKE` never consulted it.
- Fix: A view sees only the temporary views that it named at its creation. `ALTER VIEW` changes the session, and `LIKE` refuses a temporary view.
- Test: `ScriptTest.laterTemporaryViewHidesNoTableFromAnEarlierOne`, `statementsAboutATemporaryViewSpareTheStoredViewOfThatName`.
