# Views of earlier releases returned other rows after an upgrade

Found by a model that did not write the code (operator-11).

- **Symptom:** For example, `date - date` was an interval instead of a number, and a `ROLLUP` over no rows had no row.
- **Cause:** Only the parser and the resolution of names followed the former rules in such a view. Functions, types and file listings did not.
- **Fix:** `FormerRules` gives each changed expression its former value, or refuses it, and the error names the view and the remedy.
  Grouping sets, `IN` and paths have their former variants. docs/stored-formats.md has the list. Refusing all such views would have broken
  the 93% whose rows were unchanged. A view's text does not say whether format 1 or 3 stored it, so what changed between them, such as
  `from_json`, is refused for both.
- **Second attempt:** A view of release 1bff178b also keeps the rules whose former result was a valid one. `EvaluationMode.usesFormerRules` passes that to
  the JSON kernels (emoji, `"1,234.50"`, repeated keys). The binder keeps grouping keys that are identified by their value, the names in an `ORDER BY`
  expression, and some functions. Two grouping keys of one constant are [refused where they change the rows](equal-constant-keys-refused.md).
- **Method:** The old release stores views, which are read before and after an upgrade: the queries of `spark-*.txt`, and 7 instances of each template of
  `spark-grammar.txt`. Those queries include the regression tests of each wrong result, so the share is far above that of ordinary views.

  | Release | Views | Other rows at first | Other rows now | Fail now |
  |---|---|---|---|---|
  | 35ed558 | 3,983 | 240 (of 3,854, in an earlier sample) | 93, and 11 with other column types | 276, of which 26 without the remedy |
  | 1bff178b | 4,544 | 123 | 85, none of them among the 3,415 from the grammar | 14 |
  | 1bff178b, random grouping sets | 1,152 | Not measured | 1 | 14, all with a constant key |
- **Third attempt:** [One migration](../semantics-migration.md) replaces `FormerRules`. The figures here are from before it.
- **Status:** no bug for those that still differ; docs/stored-formats.md states it as a limit. Their former rows were wrong, or depend on
  data that no check of the text can see. The 85 of release 1bff178b are:

  | Views | Former result |
  |---|---|
  | 13 | Wrong rows from unions of aggregates and from lateral joins, or another order in `collect_list` |
  | 15 | `first`, `last`, `max_by`, `LIMIT` and windows took different tied rows within one statement |
  | 11 | A grouping key replaced an equal constant or column, or a time window had wrong groups |
  | 5 | Wrong `RANGE` frames, and times across a change of daylight saving time |
  | 12 | NaN, -0.0, overflows, and the skewness of equal values |
  | 8 | Comparisons of decimals with 38 digits and a scale of 20 or more, and the type of a decimal operation with NULL |
  | 13 | JSON and CSV: invalid UTF-8, malformed values, spaces after a quote, and microseconds under the legacy parser policy |
  | 8 | Strings: `\b` at a combining mark, an upper-case escape in `ILIKE`, and the like |

  Ordinary data can meet the first four classes. Their former rows were wrong, so keeping them would keep the bugs, and most arise in the optimizer or
  at run time, so the binder could only refuse every such union, lateral join or window. The other classes depend on the data: refusing them means refusing
  most string, JSON and numeric functions, and keeping them needs a second copy of those kernels. Release 35ed558 also differs for timestamp text that
  Spark rejects, untyped NULLs, JSON paths from a column, the last digits of `asinh`, and edge cases of `overlay`, `pmod` and `extract`.
- **Test:** `FormerRulesTest.viewReturnsItsFormerRows`, `changedRuleIsKeptOrRefused` and `viewOfTheLastReleaseKeepsItsRows`, and `SqlMigrationTest`.
  `correctionOfAWrongResultAppliesToAnOldView` and `currentRulesForUnusualValuesApplyToAnOldView` show the limit.
- **Cost:** A refused view must be replaced, even if its data would give the same rows.
