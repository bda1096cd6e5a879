# The job driver and its simulation

## Problem

Retry, lost shuffle output, frozen workers, reconnects and driver failover could each be a code path
of its own, and their combinations cannot be covered with real processes.

## Decisions

These were made by reasoning; the alternatives were not built.

- **Demand-driven execution.** A task runs when it has no output and a consumer needs it. Recovery is
  then only "forget the output", and the first execution uses the same code.
- **One resynchronization.** An unavailable worker is forgotten entirely. When it returns, and when a
  new driver starts, `AdoptJob` reports what it holds. No message is acknowledged or resent.
- **Layouts are logged, but tasks do not wait for the log.** Waiting would add a synced round trip to
  each stage. A process's entries apply in order, so a logged layout implies logged producers, and
  output under an unlogged layout is discarded at adoption.
- **Table lock queues instead of stored dependency edges.** Locks granted in job id order give
  dependencies within and across runs, serialize INSERTs, and cannot deadlock. A commit then needs no
  conflict check.
- **Garbage collection uses only monotonic facts** (the job has ended; the file is unreferenced), so a
  deposed leader cannot delete a live file. Trimming surplus copies has no such rule and is not done.

## What the simulation found

- A leak: a replaced driver closed without telling its workers, and if the job then ended before the
  new driver reached them, they kept its shuffle output forever (first at seed 2). A replaced driver
  now releases the job when it ends.
- A task can reach a worker after another coordinator has released its ended job (seed 221). The real
  worker already tolerated that; the model did not. It now checks that the job has ended.
- After an unrelated change shifted the event order, seed 1297 of 10,000 failed a job with "every
  copy is lost": the catalog listed no copy although a disk had one. The verdict now waits until
  every worker has been up long enough to be listed. The first 30,000 seeds had missed this.
- Nine jobs on spill disks that hold fewer than two of them livelocked. Resetting failure counts,
  exempting a coordinator's only job, and adding jitter each failed again within 1,000 seeds, because
  every coordinator judged only its own jobs. Two rules from replicated state pass all 1,000: the
  cluster's oldest job is protected, and a displaced job waits for another to end.

Review, not the simulation, found that block ids built from job id and epoch would repeat after a
catalog is restored from a backup, so that a stale file could pass as a replica. Attempt numbers now
include the coordinator process's random session id.

After the fixes 30,000 seeds pass.

## Can it fail?

One-line changes of the production source at commit d747119, each run on 10,000 seeds:

| Change | Failing seeds | First symptom |
|---|---|---|
| None | 0 | |
| Adopt output without comparing layouts | 53 | A fault failed a job |
| Commit without the epoch and cancellation check | 430 | A job that did not commit changed a table |
| A writer overtakes an earlier reader | 2,868 | Wrong rows were committed |
| Attempt numbers without the epoch | 8,063 | An attempt id was reused |
| Collect the files of running jobs | 9,529 | A live block was deleted |

The first is rare enough that the 300 seeds in CI only just cover it. `ProtocolBug` keeps three
violations, injected in the model, as permanent tests of the invariants.

## A second review for lost data

A model read the driver, commit, repair and garbage collection code again, looking for races.

| Finding | Evidence | Change |
|---|---|---|
| Wrong result: in the run `CREATE VIEW v` over `t`, `INSERT INTO t`, read `v`, the reader did not wait for the insert. The order was right, but locks were expanded only through committed views | Release 0.1.0 committed a sum of 1, expected 5,000,050,001 | The submitter expands the views of its run and of unfinished jobs. Doing that in the state machine would change how old logs replay |
| A replica restarted with an empty disk between its sync and the task's report, and the commit named a file with one copy | A simulation test fails without the change | A replica counts only if its connection is older than the attempt, or than the job for an adopted attempt |
| A worker whose listing failed never answered, and was never listed again. The catalog kept counting the copies on a dead disk | By reading | The listing ends, and unlisted copies are repaired |
| The scrubber only logged `EIO` | By reading | Handled as a checksum failure |

The simulation could not find the first, as it has no views, or the last two, as its disks never return
errors. It missed the second because it counted a file's copies when they were written.

No way to delete a live file was found, other than a majority of lost logs (raft-rejoin.md).

## A coordinator without workers

Such a coordinator reports the number that it reaches through the log, and the leader moves its jobs if
another reaches twice as many. The log makes the logic part of the simulation; polling would not.
The first version counted the workers that were not yet suspected. When all workers lost power, the
coordinators suspected them at different times, and a job moved twice for nothing. It now counts those
heard from in the last 2.5 s.
Reports also expired at different times after a worker's return, which moved jobs once more. A report now
counts against its sender for 4 s, and for comparison for 10 s.
