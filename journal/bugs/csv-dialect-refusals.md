# CSV tables that were read correctly are refused as ambiguous

Found by a model that did not write the code (csql-3, csql-8). A regression of [the fix of misread delimiters](csv-delimiter-tie.md).

- **Symptom:** A file with two possible delimiters, or with doubled backslashes in quotes, was refused although a later file proved the dialect.
  A table that an earlier release attached with such a file failed every scan.
- **Cause:** Inference passed a dialect on only to later files. Each scan detects it again, and an old definition has none.
- **Fix:** After such a refusal, `CsvTableDialect` collects what each sampled file proves, and inference runs again. Files that disagree prove nothing.
  Each job does the same for a table of an earlier release, but [only to confirm its reading](csv-dialect-of-other-files.md). If no file decides, that table keeps the release's delimiter only if it gives the stored
  number of columns and fits better than the other, and keeps doubled backslashes only in a file with CRLF, which Spark does not write on Linux.
- **Status:** open for an old table without any such evidence. `1,"a\\b, c"` is what pandas writes for two backslashes and Spark for one, so no reader
  can serve one without misreading the other. `HiveConnectorTest.readsDoubledBackslashesWithoutEvidenceAsAnEarlierReleaseDid` is expected to fail.
- **Measured:** Of 700 generated tables with awkward values, 1bff178b read 656 correctly. After the upgrade 25 of those are refused and none is misread.
  Ten in the style of R's `write.table` were misread by both; [that has its own fix](csv-unescaped-backslashes.md).
- **Rejected:** Reading every old table as its release did restores the misreads. The stored column count alone proves nothing, because the guess produced it.
- **Second fix:** An ambiguous file followed the first file with a proof, even if another proved the other dialect. Inference now records every proven delimiter, and `mixed` for two quotings,
  so such a file is refused in any order of the files. See `TextFilesTest.ambiguousFileFollowsOtherFilesOnlyIfTheyAgree`.
- **No fix is possible** for the rest, which are [documented limits](../../docs/files.md#attached-csv-and-json). `cid,Roe` beside `ann;Smith, J` is byte for byte the output of one comma-separating writer, and also of two
  writers. Any rule gives one answer for both, and refusing both is this page's regression. The same holds for an old table with only rows like `eve,1;2;3`: its stored columns came from the guess,
  and a table that is separated by semicolons has the same bytes and definition. See `DirectoryConnectorTest.tableOfAnEarlierReleaseKeepsTheDelimiterThatFitsBetter`.
- **Test:** `TextFilesTest.fileWithTwoPossibleDelimitersHasThatOfALaterFile` and `fileWithDoubledBackslashesHasTheQuotingOnWhichOtherFilesAgree`;
  `HiveConnectorTest.readsAmbiguousCsvThatAnEarlierReleaseAttached` and `refusesADelimiterThatAnEarlierReleaseMayHaveMisread`.
- **Cost:** A coordinator reads the start of up to 32 files of an old CSV table, and caches the result.
