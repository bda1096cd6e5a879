# Requests to a metastore applied late, twice, or without proof

- **Status:** fixed, except for the requests under "Open"

Found by a model that did not write the code (metastore-2, 4, 5, 6, 19, 22; N2, N3, N15, N52).

| Symptom | Cause | Fix |
|---|---|---|
| A paused driver repeated its change over a later job's | It was confirmed before the lookup that supplied its condition | `MetastoreUpdates` logs each request after its lookups, just before it is sent |
| A job was `cancelled`, and its drop or rename applied later | Any refusal cleared the attempt, even with a request in transit | The intent keeps `metastore.sent` across repetitions. Only an attempt without it is cleared |
| An `INSERT` reverted Spark's `ADD COLUMNS` | The condition was `willow.job`, which other engines keep | It is `transient_lastDdlTime`. The request waits until that second has passed, so that any later change has another value |
| An `INSERT` succeeded although Spark had added its partition elsewhere, or emptied it | `ifNotExists` hid that | The job reads its partitions back, and looks for its files in those of another engine |
| A value outside the metastore's whitelist was retried forever | The reply is a `MetaException`, like an outage | The values are checked before the files' commit. Any other error ends the job after 30 minutes, if lookups succeed |
| On metastore 3, a delayed alteration undid later commits | It ignores conditions | Such a request is not repeated there, and `PendingRequests` refuses later changes |
| A delayed drop of a partition hid a later commit | The job ended as unknown, and later jobs went on | `PendingRequests` refuses writes of those partitions |
| A delayed removal of statistics restored a partition's former location | The request carries the whole partition | The table records that location, and Willow refuses to register the partition with another |
| A query saw the new rows of existing partitions without the new partitions | Files and partitions are two steps | Such a commit excludes queries until it has ended |
| A delayed lock blocked an Iceberg table | Nobody could tell that its job had ended | The lock's host names the version that it replaces. The next commit releases the lock of a former version |

## Tried

- The version cannot tell which metastores check conditions: 2.3.9, 2.3.10 and 3.1.3 all report "3.0". A probe with an unchanged entry would itself be a write that can arrive late. The probe is therefore a rename into a database that does not exist, which every release refuses.
- Releasing the locks of jobs that the log no longer has would break those of another cluster on the same metastore.
- An expiry of `willow.pending-request` would assume a longest delay. The job has failed with an unknown outcome, so a user has to act anyway.

## Cost

- Each request adds an entry to the log, and a commit that adds partitions sends two more lookups.
- An overwrite that drops partitions makes queries wait too. A tester had seen its new rows beside those of a relocated partition.
- An alteration waits for up to a second after the table's former one.
- An insert into both existing and new partitions waits up to 5 s for the running jobs that use the table. At first it waited for their end, and a tester deadlocked it with an open result of its own client. A query waits for at most 30 s at a time; without that limit, one rejected partition stopped all queries of its table.
- On metastore 3, a lost alteration fails its job and blocks the table. It used to be repeated.

## Queries beside a slow commit

Found by a model that did not write the code.

- **Symptom:** A query returned an insert's rows in existing partitions without its new partitions, if the metastore delayed the commit for 30 s or the query planned for over 5 s.
- **Cause:** Both waits went on after their timeout. That is safe for a directory, whose log shows an incomplete commit, but nothing shows missing partitions.
- **Fix:** The intent has `visible-steps`. A query of the written rows fails after its wait, and the writer ends such queries that have not logged their plan. Both get `FILE_CHANGED`, so a client's query is submitted up to five times. A query of other rows goes on.
- **Tests:** `Metastore2Test.querySeesNoPartOfACommitThatTheMetastoreDelays` and `slowlyPlannedQuerySeesNoPartOfACommit`.
- **Cost:** A query of a metastore table waits for one more log entry before its first task. It fails if the commit is incomplete for 150 s, or if five such commits overtake its planning. The writer ends no query before feature level 9, since an earlier release does not log that plan.

## A change between the lookup and the request on metastore 3

The entry was read again only if the request had waited for the next second. A change during the checks of the partitions, which can take seconds, was reverted. Now each alteration reads it again, which leaves one log entry and one request (`Metastore3Test.insertKeepsAChangeDuringTheChecksOfItsPartitions`).

## Open

- A delayed request to add a partition, table or database after a later drop. The drop restores the state in which the metastore accepted it, as [in a REST catalog](late-create-recreates-table.md). Blocking the drop would fail each static overwrite after any lost request, although no row is lost. `Metastore2Test.delayedAdditionRestoresNoDroppedPartition` shows it. Two more designs were rejected on paper. A mark on the partition that refuses its drop would fail a retention job months after one failover. No request of the metastore lets a later one invalidate an addition, except an object that stays and that other engines would see.
- A delayed removal of statistics after another engine has moved the partition, after another table has taken the name, or beyond the 4,000 characters of the record. `alter_partitions` has no condition.
- A copy of a request that was already answered. TCP makes none, but a proxy that repeats requests would. `drop_partitions_req` selects only by values, which a later partition shares, so no copy can be told from the original (`Metastore2Test.repeatedDropOfAPartitionHidesNoLaterCommit`).
- Metastore 3 also reverts another engine's change between Willow's lookup and its request. Its `alter_table` replaces the whole entry without a condition, its reply lacks the replaced one, and Spark takes no lock for such a change (`Metastore3Test.insertKeepsAConcurrentChange`).

### Why no client can fix these

Read from the classes of metastores 2.3.10 and 3.1.3.

| Case | What the metastore offers | Consequence |
|---|---|---|
| A concurrent change on metastore 3 | `HiveAlterHandler.alterTable` of 2.3.10 calls `updateParameterWithExpectedValue`. That of 3.1.3 does not, and calls nothing of the lock manager. All three `alter_table` requests take a whole entry and return `void` | The entry after "change, then our request" equals that after our request alone, so reading it back shows nothing to repair. A lock binds only clients that take it. Sending no request leaves a row count that Hive trusts, and a refusal would end every `ALTER TABLE` and most inserts there |
| A repeated drop | `DropPartitionsRequest` selects by names or by an expression over the partition columns | A later partition has the same values, so the same bytes drop it. A rename to a unique value first can be repeated just as well, and `exchange_partition` into a unique table moves the files |
| A delayed addition | The only condition of `AddPartitionsRequest` is `ifNotExists` | The request is valid whenever the table exists and the partition does not, which is what the later drop asks for. Only refusing that drop would prevent it |

The manual said that an unanswered `DROP PARTITION` deletes no file. In a managed table the files are deleted first, as the statement asks; the other order would let the dropped rows return after a failure. The manual now says so.

**Test:** `MetastoreReleaseFixture` and its subclasses, and `MetastoreUpdatesTest`. `MetastoreFaultFixture` now also delivers delayed locks.

## Appends to different partitions waited for each other

Found by a model that did not write the code.

- **Symptom:** Eight clients each inserted into an existing and a new hour of their own day, while one read another day. In 30 s they committed 14 inserts, against 156 before commits excluded queries.
- **Cause:** The exclusion covered every job of the table. A query waited for one writer, that one for an earlier writer, and that one for the query, until the timeout of 5 s. All but one writer then lost the directory's version and waited again.
- **Fix:** The intent of a commit that removes no file has `keeps-files`, and both sides of its exclusion then cover only the readers of the written rows. A partition that shares their directory sees one step, as with any append. The exclusion outlasts a lost version, and the commit lease is never held during the first wait.
- **Tests:** `DriverLogTest.commitThatKeepsFilesExcludesOnlyTheReadersOfItsRows` and `Metastore2Test.queryOfAnotherPartitionDoesNotWaitForAnAppend`.
- **Result:** 114 inserts, with a median of 2.1 s, on a loaded machine. With a reader of all days there were 66, and it saw no partial commit. Each figure is from one run.
- **Cost:** Concurrent first attempts race for a version, so the losers take a second one.

## A cancelled commit showed only its existing partitions

Found by a model that did not write the code.

- **Symptom:** An HDFS quota blocked an insert after its record, and the job was cancelled. Once the quota was raised, a query showed its rows in an existing partition but not in a new one.
- **Cause:** The cancellation left the record to the directory's next user, which knows nothing of the metastore's steps.
- **Fix:** A commit with such steps is not abandoned.
- **Rejected:** Applying the steps first. If the files were then rolled back, an overwrite would have dropped partitions for nothing.
- **Test:** `MetastoreUpdatesTest.cancellationAbandonsNoFileCommitThatAddsPartitions`.
- **Cost:** Such a job ends only once the quota has room, even if it is cancelled.

## Open: a refused `_SUCCESS` blocks a table's queries

Found by a model that did not write the code (v5-lake-2).

- **Symptom:** An HDFS name quota filled after an insert into an existing and a new partition had published its files. The job retried until the quota had room, even if cancelled. Queries of those partitions waited 151 s and failed. No row was lost or wrong.
- **Cause:** `DirectoryWrite.finishCommit` writes the marker before `FileCommit.applyPlan` registers the partitions, and queries are excluded until the job ends.
- **Not fixed:** No fix was tried. Omitting the marker would commit a job for which schedulers wait forever. Writing it last helps only if the exclusion can end before the job does.
- **Test:** `DirectoryWriteTest.refusedSuccessMarkerDoesNotBlockRecovery` is expected to fail. It shows the cause in the connector, without a metastore.
