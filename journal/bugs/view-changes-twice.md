# A view of version 0.1 changed its rows again in a second upgrade

Found by a model that did not write the code (wsql-9). [Keeping the former rules](upgrade-changes-view-rows.md) caused it.

- **Symptom:** On a cluster that already ran 1bff178b, `date - date` in such a view became a number again, and views that were built on it failed.
- **Cause:** A view's text says which release stored it, but not which one last read it.
- **Fix:** The first entry or snapshot of formats 4 to 6 adds a setting to the text of those views. Every replica applies one or the other.
- **Test:** `FormerRulesTest.viewKeepsTheRowsOfAnIntermediateRelease`.
- **Cost:** `table describe` shows the setting.
