# CSV tables that were read correctly are refused as ambiguous

Found by a model that did not write the code (csql-3, csql-8). A regression of [the fix of misread delimiters](bug-csv-delimiter-tie.md).

- **Symptom:** A file with two possible delimiters, or with doubled backslashes in quotes, was refused although a later file proved the dialect.
  A table that an earlier release attached with such a file failed every scan.
- **Cause:** Inference passed a dialect on only to later files. Each scan detects it again, and an old definition has none.
- **Fix:** After such a refusal, `CsvTableDialect` collects what each sampled file proves, and inference runs again. Files that disagree prove nothing.
  Each job does the same for a table of an earlier release, but [only to confirm its reading](bug-csv-dialect-of-other-files.md). If no file decides, that table keeps the release's delimiter only if it gives the stored
  number of columns and fits better than the other, and keeps doubled backslashes only in a file with CRLF, which Spark does not write on Linux.
- **Status:** open for an old table without any such evidence. `1,"a\\b, c"` is what pandas writes for two backslashes and Spark for one, so no reader
  can serve one without misreading the other. `HiveConnectorTest.readsDoubledBackslashesWithoutEvidenceAsAnEarlierReleaseDid` is expected to fail.
- **Measured:** Of 700 generated tables with awkward values, 1bff178b read 656 correctly. After the upgrade 25 of those are refused and none is misread.
  Ten in the style of R's `write.table`, which 1bff178b misread, still are; that case has no test.
- **Rejected:** Reading every old table as its release did restores the misreads. The stored column count alone proves nothing, because the guess produced it.
- **Limits:** The evidence is not a proof. An old table with only rows like `eve,1;2;3` is still split at the semicolons, and an ambiguous file follows the delimiter or quoting of another writer's files.
  The bytes are the same under both readings. Expected to fail: `HiveConnectorTest.readsAListOfNumbersInATableOfAnEarlierReleaseAsOneValue` and in `TextFilesTest`, `ambiguousFileKeepsItsDelimiterBesideAFileOfAnotherWriter`, `ambiguousFileKeepsItsEscapesBesideAFileWithDoubledQuotes` and `ambiguousFileKeepsItsBackslashesBesideAFileWithEscapes`.
- **Test:** `TextFilesTest.fileWithTwoPossibleDelimitersHasThatOfALaterFile` and `fileWithDoubledBackslashesHasTheQuotingOnWhichOtherFilesAgree`;
  `HiveConnectorTest.readsAmbiguousCsvThatAnEarlierReleaseAttached` and `refusesADelimiterThatAnEarlierReleaseMayHaveMisread`.
- **Cost:** A coordinator reads the start of up to 32 files of an old CSV table, and caches the result.
