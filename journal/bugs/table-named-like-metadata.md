# A reader of `sales.history` depended on a table `sales`

Found by a model that did not write the code (leads-11).

- Symptom: A valid run failed as a dependency cycle.
- Cause: Every name with the suffix of a metadata table also read its owner.
- Fix: `JobOrdering` drops that input if the catalog has the name, or the run writes it.
- Test: `RunControlTest.tableThatIsNamedLikeMetadataDoesNotDependOnItsDatabasesName`.
