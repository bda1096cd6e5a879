# Requests and periodic checks visited every job

Found by a model that did not write the code, with a script for each row but the last three, which were found by reading.
The times are CPU times on an overloaded machine, before and after.

| Trigger | Cause | Fix | Before | After | Test |
|---|---|---|---|---|---|
| 1,000 clients poll their runs | Each poll collected the progress of all running jobs, and each log entry evaluated every poll | `SharedResults`; `EventLoopClient.pollUntil`; a count of running jobs by run | 6 ms per poll | 0.2 and 0.6 ms in two runs | `RequestScaleTest.pollOfARunIsIndependentOfOtherRuns` |
| A query of a table with 30,000 queued writers | It inflated and parsed each | `PendingWriters` visits a job once, and never reads a writer of a partition | 40 to 67 s | 0.1 to 0.4 s | `queryParsesNoQueuedWriterAgain`, `repeatedQueryIsIndependentOfTheQueuedWriters` |
| Eight viewers of a run of 60,000 jobs | Each refresh decoded and analyzed it | `SharedResults`; the page refreshes every 15 s instead of 2 s | 31 of 54 refreshes failed | 4 of 66, still at 2 s | `refreshOfAFinishedRunIsIndependentOfItsSize` |
| `job show NAME` | It decompressed all retained jobs on the loop | The loop compares a hash of each name | 0.3 to 0.9 s | 0.01 s | `lookupOfAnUnknownNameIsIndependentOfTheRetainedJobs` |
| `--report-stages` with 6,000 jobs | One request after another | 16 at once | 48 to 58 s elapsed | 11 s | None counts it |
| A backup starts | It copied a table's segments for each running reader | `LostSegments` reads each page once | A turn of 2.5 s | 54 ms | `SnapshotInputsTest` |
| A start with 7,000 cached views | Each scanned its run | One scan of a run in a check | A turn of 40 s | 1.5 s, in the restore of the snapshot or that check | `LeaderScaleTest.firstExpiryCheckIsLinear` |
| Probes after a drain | Each started a census | A pause of four times its duration | 22 ms for each of 20 probes | Under 1 ms | `CensusRunnerTest` |
| A repair | Each copy encoded its manifest | The last 16 manifests with changed replicas are written later | 0.6 to 0.8 ms per copy on a follower | 0.11 ms | `StateScaleTest.repairOfAJobsFilesIsLinear` |
| `DROP DATABASE` commits | It listed the running jobs for each table with grants | One pass | | | `AccessControlTest.dropOfADatabaseVisitsEachRunningJobOnce` |
| `DROP DATABASE` is queued | Each check scanned every locked name | `NamedQueues` indexes them by database | | | `LockScaleTest.dropsOfDatabasesAreQueuedWithLinearWork` |
| A submission | It summed the parameters of all unfinished runs | `RunStore` keeps the sum | | 0.6 to 0.7 ms with up to 15,000 queued runs | `LockScaleTest.submissionDoesNotVisitTheUnfinishedRuns` |

- **Cost:** From 64 running jobs on, their progress may be 1 ms old for each four of them. So may the analysis of a run from 2,000 jobs on. A poll's job states are always current.
  From 5,000 files on, instead of 50,000, requests share a census. Each retained job takes 24 bytes more.
- **Rejected:** A request for the progress of one run needs feature level 9, and two calls between coordinators for each poll.
  `OrderingNames.definesTarget` cannot tell a writer that defines nothing from one that feature level 8 has queued.
  A census that skips the files that an earlier one found complete would decide whether a worker is drained; it needs every loss of a copy to invalidate it, which nothing enforces.
- **Remaining:** A lookup by name still compares up to 180,000 hashes. The analysis of a large run is still a reply of 55 MB, and one that only the history has is not shared.
