# A semicolon in every row became the delimiter

Found by a model that did not write the code (alake-4, alake-8).

- **Symptom:** With `header=false`, `eve,late; damaged,70` was split at its semicolon. With a header, such a file above 128 KB was refused.
- **Cause:** Equally regular delimiters were decided by a fixed preference. The sample's truncated last record cancelled the header's vote.
- **Fix:** That record no longer counts. Without a header, a tie is decided by decimal commas, by intact quotes, or by an earlier file of the table. Otherwise it is refused.
- **Failed attempt:** Counting the fields with quotes favored a delimiter that merges them (csql-1; `delimiterThatMergesValuesWithQuotesIsNotPreferred`). Now the quotes are counted.
- **Test:** In `TextFilesTest`: `findsTheDelimiterWithoutAHeader`, `fileWithTwoPossibleDelimitersHasThatOfAnEarlierFile`, `truncatedLastRecordOfTheSampleDoesNotDecideTheDelimiter`.
- **Cost:** A semicolon-separated file without a header and with a comma in each row's text needs option `delimiter`. [Later files and old tables](csv-dialect-refusals.md) were refused too.
