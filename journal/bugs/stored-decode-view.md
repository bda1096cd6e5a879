# A stored view with decode changed its rows after the upgrade

Found by a model that did not write the code (xsql-4).

- **Symptom:** A view of `max(decode(id, 1, 9, 2, 10))` outside ANSI mode gave 9 instead of 10, and one of `decode(id, 0, 4) DIV 2` failed.
- **Cause:** The fix of `decode`'s type also applied to the text of existing views.
- **Fix:** A stored view keeps the untyped default unless its text turns that off, which that of a new view does.
- **Test:** `StoredViewTest.decodeWithoutADefaultKeepsItsType`, `SparkCompatibilityTest.decodeInANewViewHasSparksType`.
- **Cost:** One more `SET` in the stored text of a view.
