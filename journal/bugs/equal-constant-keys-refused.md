# An old view with two equal constant keys was refused needlessly

Found by a model that did not write the code (eviews-1).

- **Symptom:** After an upgrade, a view with `'' AS a, '' AS b ... GROUP BY ROLLUP ((k, a, b))` was refused, although its rows were unchanged.
  This was a regression of [keeping the former rules](upgrade-changes-view-rows.md).
- **Cause:** `AggregationBinder` refused any two keys of one value, which earlier releases treated as one key.
- **Fix:** `Grouping` refuses them only where that matters: a set has one without the other, `grouping_id()` has a bit for each, or they are NULL in
  some set and another output has the same constant, which those releases replaced by the key.
- **Check:** Of 884 generated views that release 1bff178b stored, 556 keep their rows, 303 are refused, and 17 fail because `grouping` has a constant
  argument. The other 8 give other rows. They have a single constant key beside an equal constant, which is a corrected result that was never refused.
- **Test:** `FormerRulesTest.viewOfTheLastReleaseKeepsItsRows` and `viewOfTheLastReleaseWithEqualConstantKeysIsRefused`.
- **Cost:** None.
