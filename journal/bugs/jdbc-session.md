# JDBC lost session changes and cancellations

Found by a model that did not write the code (clients-4, 5, 8 to 10).

- Cause: A keyword list guessed at session changes, padding defeated the check for repetitions, and a batch had no cancelled flag.
- Fix: The coordinator resolves and compacts the session, which costs DDL one more request.
- Test: `JdbcTest`.
