# A temporary view lost or swapped columns

Found by a model that did not write the code (ordering-6, xsql-3, xsql-6, vlake-8).

- Symptom: After `ADD COLUMNS`, a view over a join lost a column of its other table. After its input was replaced, its columns changed their order.
- Cause: Each job expands a star again. Added names were removed from the output of any view that mentions the table.
- Fix: `ViewOutputs` binds the query once more over the views that it read at its creation, and without the added columns, and selects those names.
- Second fix: No job binds a view at its creation, so the schema of a replaced, altered or dropped table was lost. The job that makes such a change now logs the former schema (`FormerSchemas`), under a key that `Script` passes to the later jobs. The log keeps about 500 of them; a view whose entry has expired fails with the remedy.
- Regressions of the second fix (wsql-3, wsql-4): The key was part of a statement's identity in a retry, depended on whitespace, and was shared by two runs of one script (`retryKeepsTheColumnOrderOfItsOwnRunInAnotherLayout`).
- Failed attempts: Refusing such scripts broke valid ones. Taking the schema from the catalog at submission fails for repeated requests and for tables that the run creates.
- Third fix, for a change by another script or connection, whose job does not know the view: `ViewPins` binds each new view with a star over a table in a query without rows, and writes the names into the session's text. A script does that before its next statement, unless that is its last; a connection does it at once. A repeated request skips it while it passes its committed writes, which may have changed the table. It costs one query for each such view.
- Rejected: Logging the names from the first job that reads the view. That is too late for a connection, and every job would displace entries of `FormerSchemas`.
- **Status:** fixed. A run needs no pins, because its jobs are consecutive in the serial order, and another file's writer is on one side of all readers in a file. A table that changes between two attempts of a run, or that another engine changes during one, still changes the columns; docs/sql.md says so.
- Regression of the fix: Binding each view twice doubled the work with each view of a chain. `ViewOrigin` now keeps the names (`chainOfTemporaryViewsOverAReplacedOneIsPlannedInTime`).
- Test: `ScriptTest.addedColumnHidesNoOtherColumnOfATemporaryView`, `temporaryViewKeepsItsColumnsWhenItsInputViewIsReplaced`; `temporaryViewKeepsItsColumnsWhenItsTableIsReplaced`, `temporaryViewKeepsItsColumnOrderInARun` and `temporaryViewKeepsItsColumnOrderAcrossTheRequestsOfASession`. For the third fix, `temporaryViewKeepsItsColumnOrderWhenAnotherSessionReplacesItsTable` and `temporaryViewKeepsItsColumnOrderWhenItsTableIsReplacedDuringTheScript`.
