# JDBC shifted timestamps and changed numbers

Found by a model that did not write the code (clients-1, 6, 12).

- Cause: A Timestamp was always an instant, and getters converted printed text.
- Fix: `TimestampParameters` takes the local time where the parameter meets a local type; getters convert the value.
- Test: `JdbcTest`.
