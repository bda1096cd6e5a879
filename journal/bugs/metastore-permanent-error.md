# A commit retried a permanent error of the metastore's database

- **Status:** fixed

Found by a model that did not write the code.

- **Symptom:** `INSERT INTO t VALUES (1, 'a b'), (2, 'a b ')`, with the second column as the partition, runs until it is cancelled. `willow job list` shows "One or more instances could not be made persistent". The files are committed, but their partitions are not registered.
- **Cause:** Derby ignores trailing spaces, so the two names violate a unique index. The metastore reports that, like an outage, as a `MetaException`.
- **Fix:** A recovery reports such a reply as `COMMIT_OUTCOME_UNKNOWN`. The driver repeats that six times, which covers a lost race with another writer.
- **Tried:** A loop of five, and then of two, requests inside the connector seemed to hang. A thread dump showed three nested loops: the metastore repeats each request for 20 s
  (`RetryingHMSHandler`), and the driver ran the connector's loop seven times, so the job would have ended after 5 to 12 minutes.
- **Test:** `MetastoreDefinitionFaultTest.partitionThatTheDatabaseRejectsEndsTheJob`, with Derby's message from a proxy.
- **Checked:** Against a real metastore on Derby, the statement above failed with that message.

## A name that is too long

Found by a model that did not write the code (v-metastore-4).

- **Symptom:** A partition whose name exceeded the database's column failed only after its files were committed and minutes of retries. Queries of the table waited meanwhile.
- **Fix:** A name of over 767 characters, the length of `PART_NAME` in the metastore's `package.jdo`, is refused before any change. Replies about a value's length or encoding count as rejections by the database.
- **Test:** `Metastore2Test.refusesAPartitionNameThatTheDatabaseCannotStore`. Those further replies have no test.
- **Open:** Any other `MetaException`, such as a listener's, is retried for 30 minutes, because an outage of the metastore's file system looks the same (`partitionThatAListenerRejectsEndsTheJob`).
