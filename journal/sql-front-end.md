# The SQL front end: our own binder and optimizer

Calcite has since been replaced as the parser too: see [spark-grammar.md](spark-grammar.md).

## Problem

The design gave parsing, validation and optimization to Calcite. Jobs are written in Spark SQL, so
results need Spark's types and functions, and a small job has to commit in 200 ms. The kernels
already had a function table with Spark's signatures, which Calcite's validator would have needed a
second time, as operators and a type system.

The choice was made on those grounds **before anything was measured**. The figures below came later.

## Options

- **A. Calcite 1.42 throughout.** Measured as a throwaway program: Babel parser, the standard and
  Spark operator tables, the default type system, subquery removal, decorrelation, filter pushdown,
  `MULTI_JOIN_OPTIMIZE` and field trimming. It produces no physical plan, and had none of our
  dialect translation, so its failure counts show the work left to do and not a limit of Calcite.
- **B. Calcite's parser, then our binder, optimizer and physical planner**, through to stages.

One run each in a fresh JVM, with row counts as the only statistics, on a 32-core machine with a
load of about 40. Means include the statements that failed early. Six of the 60 nightly jobs read
other jobs' tables, which the test catalog lacked; they are not counted as failures.

| | A, nightly | B, nightly | A, TPC-DS | B, TPC-DS |
|---|---|---|---|---|
| Failed | 9 of 54 | 0 | 24 of 103 | 0 |
| First statement, ms | 1,254 | 970 | 6,013 | 1,564 |
| Mean of the first pass, ms | 113 | 37 | 254 | 54 |
| Mean of the fourth pass, ms | 25 | 7 | 27 | 17 |

| Expression (`amount` is DECIMAL(12,2)) | A | B, by Spark's rules |
|---|---|---|
| `7 / 2`, `avg(int)` | INTEGER | DOUBLE |
| `sum(int)` | INTEGER | BIGINT |
| `sum(amount)` | DECIMAL(19,2) | DECIMAL(22,2) |
| `avg(amount)` | DECIMAL(12,2) | DECIMAL(16,6) |
| `amount / amount` | DECIMAL(19,6) | DECIMAL(27,15) |
| `CASE ... 'firefox' ELSE 'other'` | CHAR(7) | VARCHAR |
| `datediff(d, d)`, `date_trunc('hour', t)`, `get_json_object`, `collect_list`, `split(s, '/')[0]` | refused | accepted |

## Decision

B stays. Warm planning time alone would not have justified it: 18 ms is 9% of the small-job budget.
The reasons that hold are one function table and 3 to 5 times less time in a cold coordinator.

The price is bugs that a mature optimizer has already met. Review and tests found these:

- Decorrelation copies the outer query. Column pruning left the copies of a `LIMIT` with different
  columns, and ties are broken by content, so they could choose different rows. `TieBreakColumns`
  gives all copies the same columns.
- Each correlated subquery with an inequality copied the ones before it, so 12 of them did not plan
  in 4 s. The domain now skips earlier subquery joins, and 30 take 89 ms.
- `INSERT OVERWRITE ... PARTITION (rate = 1.5)` did not replace the partition `1.50`. The value is now
  converted to the column's type once, for both the rows and the partition to replace.
