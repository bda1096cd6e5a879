# JDBC shifted timestamps and changed numbers

Found by a model that did not write the code (clients-1, 6, 12, ulake-2, ulake-3, xsql-1, xsql-2, xsql-7).

- Cause: A Timestamp was always an instant, and getters converted printed text.
- Fix: `TimestampFlow` follows each parameter through calls and columns, and `TimestampParameters` binds the statement again with local times for those that reach a local type. Getters convert the value.
- Failed attempt: An unfolded cast that its first use resolved. Behind a subquery, an aggregate or `+ INTERVAL`, a `DELETE` still removed another row.
- Regressions of that fix: One `DATE` use shifted all other uses, equal parameters shared a column and so a type, and the shortcut for the session's offset never applied. A `DATE` now counts only as the sole use (a number, a text or a result is another use), and the instant is a literal.
- Through a column or `coalesce`, a `DATE` at first did not count at all, so a parameter missed its own day. Now that every other use is recorded, implicit casts and a view's columns too, it counts everywhere (`timestampParameterInASubqueryMeetsADateAtLocalMidnight`). A parameter that is also used as an instant stays one.
- Cost: Such a statement is planned twice, if the caller's offset is not the session's.
- Test: `JdbcTest`.

A later test (ysql-6) found that a parameter inside a struct, or assigned to a string, counted as no use, so one `DATE` use shifted it. Both now count; `JdbcTest.dateUseOfATimestampParameterShiftsNoOtherStoredValue` shows it.

`PARTITION (time = ?)` refused a `Timestamp` or an `Instant` (vlake-14), because a cast of a text with an offset is not folded. `InsertMapping` now parses
both; `JdbcTest.timestampParameterNamesAPartition` shows it.

`to_date(time) = to_date(?)` compared the session's day with the caller's (wlake-4). A `DATE` no longer counts in a statement that takes the day of a stored instant.
