# One dialect, and a migration for older SQL

**Problem.** The parser, the binder and the statement planners asked in about 40 places which release had stored a text. Each change to a rule of
SQL added another, and the markers that told the releases apart were settings that any user could write.

| Option | Outcome |
|---|---|
| Rewrite the catalog once, at the upgrade | Rejected. Rules depend on column types, which for paths and external catalogs need I/O inside the state machine. A running job's commit id hashes its text, so a rewrite could commit it twice |
| Rewrite the syntax tree | Rejected. An old `CREATE VIEW` job must store current text, and there is no printer for trees |
| Reject every text with a construct that may have changed | Rejected. `a - b` may be two dates |
| Edit the text by the spans of its tree, whenever it is planned | Chosen |

A rule that needs types gets them from a binding under the current rules (`ExpressionTypes`). That binding may fail, as `b - a > 2` does over
dates, but it has typed `b - a` by then. The migration edits that and binds again until nothing matches. A `"name"` that is no column becomes a
string in the same loop. A text of version 1 or 2 is therefore parsed and bound several times, and once more for each such step. Version 3 and
current views cost nothing.

Three rules have no equivalent in Spark's SQL, and rejecting them would reject every `ROLLUP` of version 0.1, every view with a parser policy
and every `get_json_object`. They became named settings of the one dialect, which the migration sets. `willow.legacy.textValues` is what
remains of `usesFormerRules`: the difference is in the data, so the text cannot show it.

**Cost.** Eight of the 49 cases in `former-rules/*.txt` that kept their rows before are now rejected; the files mark them with
`REFUSED; was`. A script that formats 1 to 3 started is rejected under its id instead of resumed. A job of version 0.1 no longer stores an empty
partition value.

**Check.** Release 0b763326 stored the queries of `spark-queries.txt`, `spark-jobs.txt`, `spark-function-queries.txt` and
`standard-sql-queries.txt` as views under its rules for versions 1 and 2, and read them. The same cluster then read them after the upgrade. Those
queries include the regression tests of each changed rule, so the share of rejections is far above that of ordinary views.

| Migration | Views | Same rows | Rejected or failed | Other rows |
|---|---|---|---|---|
| As first written | 1,428 | 1,362 | 41 | 25 |
| With the checks below | 1,428 | 1,357 | 71 | 0 |

The 25 were keys of grouping sets that are equal only after binding, expressions that either of two keys can compute, two seeded calls in one
SELECT, and an alias that the migration itself had added before it checked `ORDER BY`. Two of the failures showed that a rewrite renames a column
without an alias, so each now gets its name first.

**Wrong guess.** A first rule for grouping sets rejected any two keys with the same value, which included `GROUPING SETS ((a, j), (k + 1))` for
`k + 1 AS a`. Replacing the alias by its expression gives the former rows.
