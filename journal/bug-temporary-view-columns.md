# A temporary view lost or swapped columns

Found by a model that did not write the code (ordering-6, xsql-3, xsql-6).

- Symptom: After `ADD COLUMNS`, a view over a join lost a column of its other table. After its input was replaced, its columns changed their order.
- Cause: Each job expands a star again. Added names were removed from the output of any view that mentions the table.
- Fix: `ViewOutputs` binds the query once more over the views that it read at its creation, and without the added columns, and selects those names.
- **Status:** open for a table or stored view that is replaced with another column order, or dropped after a temporary view over it was replaced. Refusing the latter broke valid scripts. No job binds the view at its creation, so the former schema is lost. Taking it from the catalog at submission fails for repeated requests and for tables that the run creates.
- Regression of the fix: Binding each view twice doubled the work with each view of a chain. `ViewOrigin` now keeps the names (`chainOfTemporaryViewsOverAReplacedOneIsPlannedInTime`).
- Test: `ScriptTest.addedColumnHidesNoOtherColumnOfATemporaryView`, `temporaryViewKeepsItsColumnsWhenItsInputViewIsReplaced`; `temporaryViewKeepsItsColumnsWhenItsTableIsReplaced` is expected to fail.
