# Views of version 0.1 return other rows after an upgrade

Found by a model that did not write the code (operator-11).

- **Status:** open
- **Symptom:** For example, `date - date` is an interval instead of a number, and a `ROLLUP` over no rows has no row.
- **Cause:** Only the parser and the resolution of names follow the former rules in such a view. Functions, types and file listings do not.
- **Attempts:** None, for lack of time. Each changed rule needs its former variant under `SessionSettings.isInFirstReleaseView`. Refusing all such
  views would break the many whose rows are unchanged.
- **Test:** `FormerRulesTest.viewReturnsItsFormerRows`, expected to fail
