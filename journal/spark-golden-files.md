# Reading every difference from Spark's result files

## Problem

A first pass over `sql-tests/results` in Spark 4.1.2's test jar gave 2,294 matches, 1,076 refusals and 188
differences. At most five differences per file were read, and the guess was that the rest were harmless.
That guess was wrong.

## Method

The second pass also runs the files' `CREATE TABLE` and `INSERT` statements, continues after `SET`, and
includes the PostgreSQL and type coercion directories: 236 files. The recorded rows assume Los Angeles
time and each file's settings, so every difference is run again on a local Spark with UTC and default
settings. The comparison ignores row order, letter case, spaces and digits after the eleventh.

| Queries that Spark answers | Before | After |
|---|---|---|
| Same as recorded | 5,370 | 5,698 |
| Same as Spark in UTC | 113 | 115 |
| Different | 86 | 46 |
| Internal error | 2 | 0 |
| Refused | 1,260 | 1,196 |

The totals differ because more setup statements work. All differences were read. The remaining ones are
in docs/sql.md and docs/functions.md:

| Count | Cause |
|---|---|
| 15 | Left open by SQL: `LIMIT` without a total order, ties of `mode`, the order of a list |
| 9 | `CHAR(n)` is not padded |
| 10 | Spark departs from the standard: no total row for an empty input (7), false for an unknown `IN` (1), and a correlated `ORDER BY ... LIMIT` that skips the leading NULL (2) |
| 6 | `date - date` is a number |
| 6 | Patterns on invalid UTF-8 (2), `a + b` beside `b + a` in grouping sets, `typeof` of an interval, Java 17's float digits, `*` in a view |

## What found the bugs

All queries outside Spark's files are model-written or generated.

| Source | Queries | Wrong results |
|---|---|---|
| Values in Spark's files | 6,831 | `x + 1 AS x` over an outer `x` added twice; maps grouped by entry order; binary `lpad` and `listagg`; `FLOAT` range offsets; pattern `F`; `from_json` elements |
| Types in Spark's files | | A folded integer was typed as a literal, so `amount / (24 * 7)` lost digits. The values there are all 1, and matched |
| Errors in Spark's files | 226 that Willow answers | `raise_error(NULL)` passed; `elt(-1, ...)`; `listagg(DISTINCT a)` ordered by another column kept duplicates |
| Idioms of jobs, written after reading the binder | 171 queries, 30 scripts | The worst ones: [mixed rows](row-alignment.md), struct fields swapped by `INSERT BY NAME`, `sequence` of timestamps, `PIVOT` counts, `lag` defaults, `NaN` in JSON |
| Generated calls with mixed argument types | 3,000 | Types of `pmod` and of unary plus |
| Generated queries whose aliases hide columns | 2,000 | None, after the fixes. Five differences are quirks of Spark's `ROLLUP` |
| Sessions, funnels, deduplication, pivots and JSON over up to 8 million events, on 256 MB workers | 18 | None, after the fixes |

## Refusals

Counts in Spark's files measure its test effort, not use: the largest groups are the `TIME` type, interval
results and recursion, while time windows hardly occur. So the choice is a judgment about jobs over logs.

| Construct | Decision |
|---|---|
| Sliding and session windows | Built from `explode` and three window calls, so they spill like those |
| Lookarounds | A fallback to `java.util.regex` would cover all, but its stack overflow depends on the JIT, which breaks P2. Those at the ends of a pattern are rewritten |
| JSON options, `LAST_WIN` | Built |
| ANSI mode off | Refused: it also changes implicit casts, so mapping errors to NULL would give other results silently |
| A session time zone | Refused: with one timestamp type, `TIMESTAMP_NTZ` columns would shift too |
| Interval results | Refused with a remedy: they need a stored type |
| `MERGE`, `UPDATE`, `DELETE` | Refused, as on Spark's Parquet tables |

Lookarounds, ANSI mode off, time zones and interval results were [built later](session-semantics.md).

## Third pass, with time zones and ANSI mode off

The files ran in Los Angeles time and with their own settings, which adds `nonansi/` and `timestampNTZ/`. Files
about UDFs, collations, VARIANT, sketches and similar features were left out. The pass preceded the number
patterns, the CSV functions and CHAR padding, and was not repeated.

| Same | Both fail | Different | After a refused setup statement | Refused | Only Spark fails |
|---|---|---|---|---|---|
| 7,489 | 2,508 | 115 | 31 | 1,186 | 347 |

| Count | Cause of the difference | Now |
|---|---|---|
| 41 | Test-only output settings for binary values and intervals, masked digits, Java 17's floats | Not a result |
| 13 | Settings that turn old bugs of Spark's on | Not a result of the defaults |
| 13 | The last digit of a variance or correlation | Left to chance |
| 21 | `LIMIT` without an order, ties of `mode`, `rand(seed)`, and the correlated `ORDER BY` that Spark drops | Left to chance, or Spark's bug |
| 9 | `CHAR(n)` | Padded |
| 9 | The test prints map entries sorted | Not a result |
| 9 | The rest: `a + b` beside `b + a`, `try_avg` of intervals whose sum overflows, invalid UTF-8, tables that a refused statement should have filled | The first is fixed |

The counts by cause are approximate. Of the 46 earlier differences, those of `CHAR`, the total row, `IN`,
`date - date`, `typeof`, `a + b` and `*` in a view are fixed; invalid UTF-8 remains.

## Fourth pass

`bench/compatibility/compare_golden_files.py` repeats the pass, and asks a local Spark wherever the recorded text differs. At f76ef4e5:

| Same | Same as a local Spark | Both fail | Different | After a refused setup statement | Refused | Only Spark fails |
|---|---|---|---|---|---|---|
| 7,512 | 502 | 2,694 | 46 | 79 | 1,217 | 386 |

Of the 46, 38 are seeded random values, 4 are ties of `mode`, 2 are `OFFSET` without an order, and 2 are the correlated `ORDER BY` that
Spark drops. The random values repeat in Spark for one partitioning, so calling them chance is a judgment.
