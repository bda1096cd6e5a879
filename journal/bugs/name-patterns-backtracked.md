# Patterns of names took exponential time

Found by a model that did not write the code.

**Symptom.** `GET /api/v1/tables` with a pattern of 16 `%` and a `z` never answered, and kept a coordinator's thread busy after its client had left.

**Cause.** `LikePatterns` made each `%` a `.*` of `java.util.regex`, which tries every division of the name. The JDK's glob matcher does the same for `*` and `{a,b}`.
`Globs` used it for listings, and for location locks on the event loop (found by reading, and shown by the test).

**Fix.** `LikePatterns` extends only the latest `%`, and `Globs` tracks the set of matched prefixes. Both take at most the product of the two lengths.
The JDK still validates a glob and evaluates its character classes. `SHOW ... LIKE` and SQL's `LIKE` did not backtrack.
Neither of their matchers fits: the former has no `_`, and the latter reads native memory, while the JDBC driver runs on Java 17 without the engine.

**Tests.** `manyWildcardsDoNotBacktrack` in `LikePatternsTest` and `GlobsTest`. Each class also compares random patterns with the earlier matcher,
since the order of logged jobs depends on globs.

**Column patterns.** A pattern in a select list is the user's own regular expression, often with lookarounds, so `java.util.regex` evaluates it.
`ColumnPattern` refuses it after 100 million reads of characters (`InvalidQueryTest.errorNamesItsCause`). Backtracking among empty alternatives reads none, and is not counted.
