# CSV tables that were read correctly are refused as ambiguous

Found by a model that did not write the code (csql-3, csql-8).

- **Status:** open; a regression of [the fix of misread delimiters](bug-csv-delimiter-tie.md). No fix was tried.
- **Symptom:** A file with two possible delimiters, or with doubled backslashes in quotes, is refused although a later file proves the dialect.
  A table that an earlier release attached with such a file fails every scan.
- **Cause:** Inference passes a dialect on only to later files. Each scan detects it again, and an old definition has none.
- **Test:** `TextFilesTest.fileWithTwoPossibleDelimitersHasThatOfALaterFile`, which is expected to fail.
