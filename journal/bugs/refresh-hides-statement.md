# REFRESH or RESET without its semicolon hid the next statement

Found by a model that did not write the code (vlake-12).

- **Symptom:** The statement after `REFRESH TABLE t` did not run, and the script succeeded.
- **Cause:** Spark's grammar accepts any text after these keywords, and Spark checks it later.
- **Fix:** `SessionStatements` accepts only one word or a quoted name.
- **Test:** `ScriptTest.statementWithoutItsSemicolonDoesNotHideTheNextOne`.
- **Cost:** None.
