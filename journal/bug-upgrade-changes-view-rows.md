# Views of earlier releases returned other rows after an upgrade

Found by a model that did not write the code (operator-11).

- **Symptom:** For example, `date - date` was an interval instead of a number, and a `ROLLUP` over no rows had no row.
- **Cause:** Only the parser and the resolution of names followed the former rules in such a view. Functions, types and file listings did not.
- **Fix:** `FormerRules` gives each changed expression its former value, or refuses it, and the error names the view and the remedy.
  Grouping sets, `IN` and paths have their former variants. docs/stored-formats.md has the list. Refusing all such views would have broken
  the 93% whose rows were unchanged. A view's text does not say whether format 1 or 3 stored it, so what changed between them, such as
  `from_json`, is refused for both.
- **Method:** The compatibility queries, and 7 instances of each template of `spark-grammar.txt`, were stored as views by the old releases and read
  again after an upgrade. Of the 3,854 views of release 35ed558, 240 gave other rows before the fix. About 100 do now, and about 270 are refused.
- **Status:** open for those that still differ. Most were wrong results, whose fixes apply. The others have unusual values: invalid UTF-8,
  timestamp text that Spark rejects, -0.0 inside nested values, emoji in extracted JSON, and untyped NULLs. These depend on the data, so the binder
  could only refuse every cast and string function, and keeping them needs a second copy of those kernels. That was not tried.
- **Test:** `FormerRulesTest.viewReturnsItsFormerRows` and `changedRuleIsKeptOrRefused`, and `StoredViewTest`.
  `viewKeepsItsFormerResultsForUnusualValues` is expected to fail.
- **Cost:** A refused view must be replaced, even if its data would give the same rows.
