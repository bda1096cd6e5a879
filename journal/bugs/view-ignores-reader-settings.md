# A view ignored its reader's timeParserPolicy

Found by a model that did not write the code (wsql-7).

- **Symptom:** A script set `timeParserPolicy=LEGACY` and copied an existing view, whose dates it stored as NULL. Spark stores dates.
- **Cause:** A view kept all settings of its creation. Spark reads this one, `mapKeyDedupPolicy`, `ignoreNullFields` and `current_timezone()` when
  it evaluates a view or a SQL function.
- **Fix:** `SessionSettings.applyCallerSettings` takes them from the caller. A view of an earlier release keeps its own.
- **Regressions of the fix (bsql-2, bsql-5):** A variable and a cached view followed later settings. Now they keep those of their evaluation
  (`CachedViewTest.evaluatedValueKeepsItsSettings`).
- **Test:** `ScriptTest.viewTakesItsEvaluationSettingsFromItsReader`.
