# Random queries against a real Spark

## Problem

`RandomQueryTest` compares with DuckDB, so it can use only SQL on which the two agree. That excludes all that
this work was about: implicit casts, time zones, ANSI mode off, intervals and nested values.

## Method

`RandomSparkTest` gives each seed a random time zone, ANSI mode, timestamp type and parser policy. About one seed
in twelve is a relational query of the existing generator. The others are one expression from the templates of
`spark-grammar.txt`, over 2 to 20 rows of edge values, and compare its type and its text. Spark writes the file
that Willow reads. The templates are model-written.

| Choice | Why |
|---|---|
| One expression over few rows | In ANSI mode one bad row fails a query, and two errors prove little. 7% of the queries fail in both engines |
| Spark reads a local relation | It evaluates the expression in its optimizer and starts no job, so batching was not needed: about 1,400 queries a minute on 4 processes of a busy machine. It also means that expressions meet Spark's interpreter, not its generated code |
| A difference is retried on each operand | The report names the innermost expression and its input row, and an operand that fails in both engines explains a query that fails in one |

## Runs

| Queries | Differences | Found |
|---|---|---|
| 2,500 | 28 | `timestampadd(HOUR)` is a duration, although `+ INTERVAL 24 HOURS` is a day; `bin` of the least long; a zone in a literal under `timestampType` |
| 6,000 | 19 | `pmod` with a negative divisor; `overlay` from the end; integer / string; an unknown `IN` |
| 7,000, with 90 more templates | 82 | A decimal cast to an interval was taken for a widening, because the interval's fields are stored as its precision; TIMESTAMP - TIMESTAMP_NTZ in a gap; whitespace in number patterns; `asinh` |
| 8,000 | 7 | Outside ANSI mode, a string is compared as DOUBLE with a decimal only if that has a scale |
| 17,000 | 7 | An untyped NULL field; `unbase64` after the padding; two details of `to_csv` |
| 21,000 from seed 1,000,000: the same seeds after those fixes, and 4,000 more | 1 | Spark skips a failing cast beside a NULL. The test's pattern for that cause was too narrow |
| 20,000 from seed 7,000,000, now telling -0.0 from 0.0 | 8 | Willow's, fixed: `regexp_replace` from a position beyond the end (2). Spark's: split surrogates (2), two NaN in a set, an `OFFSET` that skipped other rows than the first of its `ORDER BY` (seed 7,009,668). Evaluation order (2) |
| 20,000 from seed 8,000,000, at f76ef4e5 | 4 | Willow's, fixed afterwards: `2026-02-30` in `from_csv` under the legacy parser. A crash of Spark's, the last bit of a sum (8,015,056) and evaluation order (8,016,738) |

The test has no pattern for the three seeds named, so it still reports them. Each fresh 20,000 has so far shown one new fault.

Most of the wrong guesses came from remembering Spark 3's source. The grammar also changed three times to avoid
what is no difference of Willow's: pattern letters whose text depends on Spark's JDK, years outside 1 to 9999
under the legacy parser, and a NULL threshold of `levenshtein`, which Spark's interpreter takes for 0.

## Explained differences

The last run also had 17,888 queries with the same rows, 1,546 that fail in both engines, 529 that Spark refuses, 24
of evaluation order and 9 of Spark's bugs.

| Outcome | Cause |
|---|---|
| `EVALUATION_ORDER` | One engine skips an operand that fails in both, or Spark's running sum overflows and the total does not |
| `SPARK_BUG` | Negating a decimal rounds it to 34 digits; an empty match splits a surrogate pair; `%f` of `format_string` fails for some decimals; an internal error |
| `INVALID_IN_SPARK` | Spark's analyzer refuses the query, so nothing is compared |
| Not counted | The oracle turns off Spark's old bug for NULL in an empty `IN`, and its rule `EliminateSorts`. Spark then evaluates unused sort keys, so a fixed case checks that Willow does not |

At f76ef4e5, `compare_files.py` read 700 random layouts and files from seed 300: 689 agree and 11 fail in both engines. An earlier
run had found that Spark reads the JSON string `"12"` as an epoch day.

## Bugs of Spark 4.1.2 that are not copied

| Query | Spark | Why that is wrong |
|---|---|---|
| `t LEFT JOIN r ON t.k = r.k AND t.x NOT IN (SELECT k FROM r)`, where `r.k` has a NULL | Matches rows | The condition is never true, and Spark's inner join agrees |
| `(SELECT 1 AS K) NATURAL JOIN (SELECT 2 AS k)` | One row | Names ignore case everywhere else, also in `USING` |
| `t LEFT JOIN LATERAL (SELECT explode(a))`, where `a` is empty | Drops the row | A left join keeps every left row |
| A Hive text table with `NULL DEFINED AS`, or with a NULL partition | Ignores the clause, and returns the text `__HIVE_DEFAULT_PARTITION__` | A written NULL is read as a string |
| `SELECT r.k, count(*) FROM t LEFT JOIN r USING (k) GROUP BY r.k, t.k HAVING k > 1` | Filters by `r.k` | `k` is the column of `USING`, which is `t.k`. Without `count(*)`, Spark filters by `t.k` too |
| `SELECT k AS a FROM t GROUP BY k, CUBE (a) HAVING k IS NOT NULL` | Drops the rows of the set without `a` | `k` is a key of every set. Spark replaces it, and even a literal, by an equal item of the select list |
| `SELECT abs(x) FROM t GROUP BY CUBE (x, abs(x)) HAVING abs(x) IS NULL` | Returns rows whose `abs(x)` is 3 | The result contradicts its own filter. With the key `x + 1`, Spark reads the key |
| `NOT flag` of an unknown `IN (query)` | True or false, [by plan](bugs/negated-in-flag.md) | The standard gives NULL |
| `v = 1 - 1`, for 7E-30 as `DECIMAL(38,30)` | True | `v = 0` is false |
| `hash(make_interval(1, 2, 3, 4))` | 1978471148 | With the 1 from a column it is 951634692, which Willow gives for both |

Pattern `z` depends on the JVM. `DateTimeFormatter` of Java 21 parses `SGT` and `BRT`, and takes `BST` as +11:00; that of Java 25 refuses the
first two, and takes `BST` in March as +00:00. A second model reproduced these rows, except that on Hive text tables.

## After the correctness fixes

`bin/test` now runs 800 seeds. An internal error of Willow fails the test whatever Spark answers, and three quarters of the seeds must
compare rows.

| Queries | Reported | Cause |
|---|---|---|
| 20,000 from seed 41,000,000 | 10 | Spark cannot negate 38 nines (6) or format a decimal with `%f` (1); both have a pattern now. Spark drops the sort below an `OFFSET` (2); both seeds agree since the oracle excludes `EliminateSorts`. Evaluation order (41,012,027) |
| 20,000 from seed 51,000,000, at faf5e006 | 2 | Evaluation order (51,000,152 and 51,007,892). There was no internal error |
| 20,000 from seed 61,000,000, at 0323fa72 | 2 | Willow's, fixed afterwards: `bit_get` accepted a position beyond an `INT`, and checked the position beside a NULL. `spark-functions.txt` has both |

The three seeds of evaluation order reduce to `convert_timezone(zone, text)` (twice) and `timestamp = text`, on a row whose first operand is NULL and whose text
is no timestamp. Spark skips the implicit cast there, and Willow fails. The test now repeats such a query without the rows whose first operand
is NULL, and accepts the difference only if the engines then agree.
