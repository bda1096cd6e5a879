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

## Three defaults stay

`"text"`, unknown escapes and dynamic overwrite differ from Spark, and 0.1.0 documents them. Changing
them would silently change stored views, or delete partitions. Spark's own settings select its behavior.

## Functions as macros

About sixty functions are one line of SQL in `function-macros.txt`. They need no kernel and so no code in
a worker. An interval is a struct of months and microseconds for the same reason; the binder unwraps it,
so only one that passes through a subquery exists at run time.
