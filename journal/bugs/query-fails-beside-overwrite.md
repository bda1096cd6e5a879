# A query failed beside an overwrite of its directory

Found by a model that did not write the code (the rest of xlake-7).

- **Symptom:** While jobs kept overwriting a directory table, 2 of 10 slow queries failed with "was deleted while the job was running". Others were planned again.
- **Cause:** An overwrite waited only for the readers that were running when its wait began. Queries do not queue, so a later one listed the files that it then deleted.
  Queries also recorded no locations, so it never waited for one that used a path or another name.
- **Fix:** Queries record their locations. After its first wait, the writer logs an exclusion in its pending commit, and waits for the queries that have started meanwhile. New queries wait for the commit before they are planned.
  If the running ones outlast 2 s, the writer lifts the exclusion and starts over with twice the timeout.
- **Failed attempt:** A query that was running, but not yet planned, and the writer waited for each other until the timeout (blake-10). The writer now logs the last reader that it waits for, and those go on.
- **Considered:** Waiting for all queries starves the writer. Excluding without a timeout deadlocks a client that sends a query while it reads another's result.
- **Test:** In `ConcurrentOverwriteTest`: `overwriteKeepsTheFilesOfQueriesThatStartDuringItsWait`, and `overlappingQueriesAndOverwritesAllSucceed` against starvation.
  `DriverLogTest.writerExcludesOnlyTheQueriesThatItDoesNotWaitFor` for blake-10.
- **Cost:** One or two more log entries for each overwrite, and queries can wait. A query goes on 30 s after the exclusion's timeout, so it can still fail beside a commit that takes longer.
  A client that always keeps one result of the table open delays the overwrite for as long.
