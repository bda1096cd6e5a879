# Other files changed how an old CSV table was read

Found by a model that did not write the code (efiles-1, efiles-2, efiles-4, efiles-5). Regressions and gaps of [the fix of refused dialects](csv-dialect-refusals.md).

- **Symptom:** In a table of an earlier release, `"\\srv"` lost a backslash beside a file of Spark, and `ann;Smith, J` was split at the comma beside a comma-separated file.
  If that release had guessed the wrong delimiter, the right one gave more fields than the stored columns, and the last ones were omitted.
  In a new table, a later file with `"a\\b"` was refused although the sample had proven doubled quotes.
- **Cause:** The dialect of other files ranked above the release's reading and above the file's own single backslash. Nothing compared the fields with the stored columns.
  Doubled quoting was recorded only after an ambiguity in the sample.
- **Fix:** In an old table, other files only confirm: they never add backslash escapes, and a delimiter that they contradict is refused. A delimiter that the file's own quotes show must give the stored number of columns.
  A file with a single backslash in quotes and no `\"` does not follow the escapes of others. Inference records doubled quoting if a sampled file proves it and none proves escapes.
- **Regression of the fix (ffiles-1, ffiles-2):** A sample that ended inside an escape seemed to have a single backslash, so a large file of Spark kept its escapes. A `\"` after the sample was refused.
  A file that exceeds its sample follows the others again. See `TextFilesTest.endOfTheSampleInsideAnEscapeDoesNotChangeTheQuoting` and `largeFileWithLoneBackslashesMayEscapeAQuoteAfterItsSample`.
- **Test:** In `HiveConnectorTest`: `otherFilesDoNotChangeTheQuotingOfAnEarlierRelease`, `otherFilesDoNotChangeTheDelimiterOfAnEarlierRelease`, `refusesAProvenDelimiterThatContradictsTheColumnsOfAnEarlierRelease`,
  `laterFileHasTheDoubledQuotesThatTheSampleProved`. `TextFilesTest.fileWithALoneBackslashDoesNotFollowTheEscapesOfOtherFiles`.
- **Cost:** An old table with files of two delimiters can need option `delimiter`, although its release read it correctly.
