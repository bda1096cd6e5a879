# A long path pattern was refused

Found by a model that did not write the code (ystore-4).

- **Symptom:** A pattern that listed 100 days was refused as a long table name. On a local disk, 24 days failed with "File name too long".
- **Cause:** The limit on names also covered inputs, which include paths. A pattern was first looked up as a file.
- **Fix:** Inputs have no such limit, since a finished job keeps only 8 KB of them. A pattern that cannot be a name is not looked up.
- **Test:** `FilesTest.readsAPatternThatIsLongerThanAnyName`
- **Cost:** None.
