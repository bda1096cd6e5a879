# UTF-32 text was read as UTF-16

Found by a model that did not write the code (one case of leads-16).

- **Symptom:** Values had NUL characters.
- **Cause:** Its byte order mark starts like that of UTF-16, and was not known.
- **Fix:** Both UTF-32 marks are recognized.
- **Test:** `TextFilesTest.readsUtf32`.
- **Cost:** None.
