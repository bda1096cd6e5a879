# Appends kept a reader of a directory from finishing

Found by a model that did not write the code (xlake-7).

- **Symptom:** A pattern over 3,000 partitions finished 3 reads during 85 inserts. After 12 attempts a job fails.
- **Cause:** Any commit during the listing had the job planned again.
- **Fix:** A job pins one version of each log for all its tables, and omits the files and markers that later records name. It is planned again only if such a commit removes files that it reads, or may precede a commit to another directory that it does read. The records' modification times decide the latter.
- **Failed attempt:** The first fix compared times of different stores, but S3 has only seconds (wdir-1; `S3CommitTest#timesOfDifferentStoresDoNotOrderCommits`). Planning again after any append then starved a join of two stores (alake-2; `#commitThatAnEarlierListingSawPrecedesTheChangesOfAnotherStore`).
  A coordinator now remembers when it first saw a commit, so the second attempt knows that it is older.
- **Test:** `HiveConnectorTest#scanOmitsTheFilesOfALaterAppend`, `#scanDoesNotOmitAnAppendThatPrecedesAVisibleCommit`.
- **Cost:** A scan holds up to 10,000 listed files before it reads their footers. Constant appends to two of its tables can still repeat a query.
