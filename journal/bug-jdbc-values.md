# JDBC shifted timestamps and changed numbers

Found by a model that did not write the code (clients-1, 6, 12).

- Cause: A Timestamp was always an instant, and getters converted printed text.
- Fix: `TimestampFlow` follows each parameter through calls and columns, and `TimestampParameters` binds the statement again with local times for those that reach a local type. Getters convert the value.
- Failed attempt: An unfolded cast that its first use resolved. Behind a subquery, an aggregate or `+ INTERVAL`, a `DELETE` still removed another row.
- Cost: Such a statement is planned twice, if the caller's offset is not the session's.
- Test: `JdbcTest`.
