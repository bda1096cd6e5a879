# Hive text replaced bytes that are not UTF-8

Found by a model that did not write the code (vlake-5).

- **Symptom:** Latin-1 `Müller` and `Möller` became one key.
- **Cause:** The reader and the writer decoded each line.
- **Fix:** Without another `encoding`, both handle one character per byte.
- **Failed attempt:** The first fix let the bytes reach the JSON of a result, and `CHAR` and `VARCHAR` columns, which Hive decodes (wlake-2, wlake-5). Both have U+FFFD (`resultOfHiveTextIsValidUtf8`, `hiveTextDecodesAStringWithALength`).
- **Test:** `DirectoryTableTest#hiveTextKeepsBytesThatAreNotUtf8`.
- **Cost:** The limit of such a line's length counts bytes.
