# Parsing with Spark's own grammar

## Problem

Calcite parsed a text that `DialectTranslator` had rewritten token by token, and hand-written parsers
read every other statement. Each Spark construct needed a rewrite and a marker in the binder, and the
rewrites guessed from neighboring tokens: `FROM (...) t PIVOT` and `WITH a (SELECT ...)` were syntax
errors, and valid SQL that Willow lacks looked like a typo.

## Decision

The generated lexer and parser of `spark-sql-api` 4.1.2 run with the ANTLR runtime alone. Builders turn
the parse tree into records (`sql/syntax`), and the binder switches over those exhaustively. Binding the
parse tree directly was rejected: it has six levels per literal and several rules for one construct
(`FIRST(...)` and a call named `first`), and the binder must also make trees of its own.

Measured in one JVM with `-Xmx1g` on a busy machine, single runs, third repetition. The time is that of
parsing and planning, except in the first two rows.

| Input | Calcite | Spark's grammar |
|---|---|---|
| Parsing the 81 nightly and telemetry jobs, first pass, per job | 8.8 ms | 5.8 ms |
| The same, sixth pass | 1.5 ms | 0.5 ms |
| First statement of a JVM | 431 ms | 403 ms |
| `IN` with 90,000 strings | 2,626 ms | 252 ms |
| `IN` with 90,000 decimals | 3,302 ms | 914 ms |
| `VALUES` with 20,000 rows | 1,532 ms | 430 ms |
| `CASE` with 5,000 branches | 597 ms | 71 ms |
| 190 nested parentheses, first and third time | 43, 34 ms | 189, 6 ms |

Decimals are slower than strings because the lexer evaluates a predicate for each, which it cannot cache.

## Details that were not obvious

- **The prediction cache** is static in ANTLR and never shrinks. The 81 jobs leave 749 states, and 226 queries with TPC-DS 3,079. One
  expression of 150 nested `CASE` adds 1,350 states and 12 MB, so about 9 KB each. The cache is
  therefore our own, and is replaced above 5,000 states.
- **Error positions.** The first version reported ANTLR's offending token. Nearly every keyword can be a
  name, so an error at column 3,909 inside a `CASE` was reported at column 18: the parser had settled
  for a column named `case`. The last token that any alternative looked at is the right one.
- **Willow's additions** (`QUALIFY`, `> ANY (query)`, `ORDER BY` among arguments, `OVER (w ROWS ...)`,
  `EXPLAIN ANALYZE`) cannot be added by subclassing, because prediction looks ahead through the
  serialized automaton. Their tokens are cut out, parsed with one of Spark's rules and attached to the
  preceding token. That happens only after Spark's grammar has rejected the statement, so a column named
  `qualify` keeps its meaning. A piece that no builder claims is a syntax error.
- **Spark's lexer** counts `array`, `map` and `struct` as open type brackets even in a call, and then
  cannot read `>>`. One overridden method repairs that.
- **Stored views** are text. Those of the first release rely on `"x"` being a column if there is one,
  and on `'\d'` keeping its backslash. A new view's text starts with both settings, so a text without
  them is an old one and keeps the old rules, without a migration.
- **A wrong guess:** `LEFT JOIN LATERAL explode(...)` was made a true outer join. The results recorded
  from Spark show that it drops the rows with an empty array.
- A chain of 500 `UNION ALL` overflowed the stack, in the binder and then in the optimizer. Chains are now
  walked in a loop, and inputs of equal types share one union.
