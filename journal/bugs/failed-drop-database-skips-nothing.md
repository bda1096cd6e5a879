# A DROP DATABASE that did not commit skipped nothing (access-3)

Found by a model that did not write the code.

- **Symptom:** The night's later files committed on the previous night's rows, and the retry was then refused.
- **Cause:** The jobs of a database waited for its drop, but were not its successors.
- **Fix:** The drop passes its failure on like a writer of every name in the database that a queued job uses, and to the run's `CREATE DATABASE`. A job that was submitted at level 8 keeps the old rule, as the log's replay requires.
- **First attempt:** It skipped another run's writer if that read any table of the database, even one that its run had replaced.
- **Test:** `TableLocksTest.failedDatabaseDropSkipsAnotherRunUnlessThatReplacesItsInput`, `SerialOrderTest.retryAfterAFailureHasTheSerialResult`.
- **Cost:** One pass over the locked names for each such failure.
