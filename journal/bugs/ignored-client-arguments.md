# JDBC ignored a schema and a target type

Found by a model that did not write the code (the leads of the clients area).

- Symptom: `getColumns(null, "db", "t", null)` described `default.t`, and `setObject(1, "9", DECIMAL)` compared as text. A null parameter in a REST request got status 500.
- Cause: The arguments were unused or unchecked.
- Fix: The schema selects the database, the text is parsed, and a null gets status 400.
- Test: `JdbcTest.metadataSelectsTablesByTheirDatabase`, `stringThatIsSetAsADecimalComparesAsANumber`, `RestRequestTest.parameterWithoutAValueIsRefused`.
