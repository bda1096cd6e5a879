# Workers exited if a link named a data directory again

Found by a model that did not write the code (aops-4).

- **Symptom:** "pages.spill is in use by another memory manager".
- **Cause:** The launcher compared the directories' paths as text.
- **Fix:** It compares their real paths.
- **Test:** `LauncherTest.secondSettingsLineAddsADiskAndALinkAddsNone`
- **Cost:** None.
