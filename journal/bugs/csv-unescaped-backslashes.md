# Attached CSV lost backslashes that R had written

Found by a model that did not write the code.

- **Status:** fixed or refused where the file differs from Spark's output. No fix is possible for the rest, which is [a documented limit](../../docs/files.md#attached-csv-and-json).
- **Symptom:** In a file of R's `write.table` with `\"`, the value `\\srv\share` was read as `\srv\share`.
- **Cause:** An escaped quote was taken as proof that backslashes are escaped too. R escapes only quotes.
- **Fix:** The quoting `backslash-quotes` keeps other backslashes. It applies if a quoted value has a backslash that is no known escape, or another file of the table has one.
  Without that, a doubled backslash is refused if the file has quoted names and an unquoted number, which Spark never writes.
- **Rejected:** Taking `\n`, `\t` or `\0` as evidence, since MySQL and writers of JSON strings mean them as escapes. Refusing every doubled backslash beside `\"`, which is Spark's ordinary output.
- **No possible fix:** A file of R with only text columns, and only doubled backslashes, equals Spark's output under `quoteAll` for other values. Without a header, one with numbers equals MySQL's.
- **Test:** `TextFilesTest.readsCsvAsProgramsWriteIt` and `doubledBackslashThatRMayHaveWrittenNeedsAQuoting`.
- **Cost:** A file that doubles its backslashes and quotes like R, as Python's writer can, needs `quoting=backslash`.
