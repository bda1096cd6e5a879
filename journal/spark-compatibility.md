# Running Spark jobs as they are written

## Problem

TPC and random queries use the SQL that DuckDB also accepts, so they say little about Spark's dialect.
A model wrote queries in the style of nightly jobs and ran them on Willow and on Spark 4.1.2 in ANSI
mode. They are model-written, not taken from users, and lean toward suspected gaps.

| | Queries | Same rows | Other rows | Refused | Spark fails |
|---|---|---|---|---|---|
| Release 0.1.0 | 247 | 123 | 14 | 105 | 5 |
| After the changes, with 83 more queries | 330 | 298 | 8 | 18 | 6 |

The 298 are `spark-jobs.txt`; 11 of them have another column type or name. Of the 8, four follow from
the quoting defaults below. The others, and the refusals, are in docs/sql.md. A further 2,749 generated
calls of scalar functions with edge values gave 40 differences, such as the last bit of `cos`; they are
documented or involve invalid input.

Spark's own result files are an independent check; see [spark-golden-files.md](spark-golden-files.md).

## Wrong results

- `min_by` and `max_by` over a window frame returned garbage. Snapshots of a state were plain copies if
  the arguments had a fixed width, but this state refers to scratch memory. No test had the function
  over a frame. The random queries now do.
- NULL in a constructor was typed at once: `named_struct('a', NULL)` became an integer field, and a union
  with `named_struct('a', '007')` then gave 7. The NULL type now stays inside nested types until a cast.
- `collect_list`, `first` and `last` ignored the order of a sorted subquery, which Spark jobs rely on.
- `IF(type = "click", 1, 0) AS click` read `"click"` as its own alias.

## Scripts

| Option | Decision |
|---|---|
| A session in the coordinator | Not built: new replicated state, and a new stored format |
| Temporary views as catalog entries | Not built: names collide between files, and failures leak them |
| Each job's text starts with the session statements before it | Chosen: a job stays a self-contained text |

Statements of one file could be ordered only by their tables. Then a `DROP TABLE staging` would run
after the `INSERT` that reads `staging` had failed. So each statement also locks the target of the one
before it, and the existing rule for failed inputs skips it.

## Three defaults stayed at first

`"text"`, unknown escapes and dynamic overwrite differ from Spark, and 0.1.0 documents them. Changing
them would silently change stored views, or delete partitions. Spark's own settings selected its behavior.
They changed later, with [Spark's grammar](spark-grammar.md).

## Functions as macros

About sixty functions are one line of SQL in `function-macros.txt`. They need no kernel and so no code in
a worker. An interval is a struct of months and microseconds for the same reason; the binder unwraps it,
so only one that passes through a subquery exists at run time.

## A second set of cases, after Spark's grammar

A model that had not written the parser or the functions wrote 152 small cases: dates, zones, intervals, ANSI off,
escapes, regular expressions, CHAR, settings, overwrite modes, row order, PIVOT, coercion, JSON and large
collections. Most hold several expressions. The last 20 aimed at the faults that the first 132 had shown.

| | Same rows | Other rows or names | Refused | Spark fails |
|---|---|---|---|---|
| Before the changes | 98 | 22 | 26 | 6 |
| After | 122 | 1 | 23 | 6 |

19 more cases, written after the changes, combine the new orders with joins, subqueries and windows. 18 agree;
in the other, a `DISTINCT` aggregate reorders the input of Spark's `any_value`.

Dates, zones, ANSI off, escapes and overwrite modes gave no wrong row. These did:

- Row order. `any_value` was `min`, but is `first` in Spark. `UNPIVOT`, `range` and a union of literal rows had no
  derived order. `LIMIT` over literal rows took the least ones. Over a table it still does: deriving an order
  there could add a sort to every preview.
- CHAR was not padded for `USING`, above a set operation or against a computed constant, and was padded for
  `BETWEEN`, where Spark does not.
- `UNPIVOT` kept a source column that was an untyped NULL, because such a column has no id to exclude.
- `regexp_instr` counts UTF-16 units in Spark, unlike every other position.
- Generated names of struct fields, intervals and date arithmetic.

Two apparent differences were the harness's, which read CRLF as LF.

## A third set, aimed at the documented differences

About 1,100 model-written cases after public bug reports and job idioms, and the 1,057 examples of Spark's function reference, ran on both
engines. They lean toward suspected gaps, and most of what they found was fixed, so their final rate predicts nothing about unseen cases.
Nearly all wrong rows came from files, Hive tables and ignored options; hardly any from functions.

| Former difference | Decision |
|---|---|
| No `VOID` | A type of its own, stored as `INT` or `STRING`, so no operator changed |
| -0.0 in nested values | Kept. Keys and comparisons normalize it, only for types that hold floats |
| `approx_count_distinct` with a bound | Spark's estimate, from a set of register entries and its bias tables. The default bound keeps its fixed state |
| Invalid UTF-8 in patterns | Decoded as in Spark |
| A sort below a join | Removed for literal rows, where Spark's order is then determined; kept for tables, where it is chance |
| `first` and `collect_list` over a table | They do not follow file order: Willow's own files have no repeatable row order, so P2 would break |
| `rand(seed)` | Stays. Spark's numbers depend on its partitioning |
| Partitions without `MSCK REPAIR`, properties that Spark ignores | Stay, and are listed: Spark's answer omits files or reads a header as a row |

## Views of release 0.1.0

Calcite accepted more than Spark's grammar, and views are stored as text. 33 probes of standard SQL on both
versions found ten forms that only the release ran. Keeping Calcite for old views would keep a second parser
and binder. Accepting the forms everywhere would reorder tokens, from which a new view's text is cut. So
`FirstReleaseSyntax` rewrites the tokens of old views only; an alias after `PIVOT` became an extension for all
statements. The probes are a sample: another such form fails as a syntax error.
