# The finish estimate and the history

## Problem

The UI divided elapsed time by the mean progress of the jobs. With many short jobs and one of 95 s it showed 98% after 14 s. Stages lived in the
driver's heap, so a restart lost them, and five queries pushed a night out of the list.

## The estimate

The remaining time is the larger of two bounds.

- **Work.** Each job weighs its CPU time on the previous night, and each stage its predicted CPU time. The rate is the weight done per second so far,
  so a faster or busier cluster needs no model. A running stage is credited with its elapsed time, or one long task would look like no progress.
- **Chain.** The longest path of predicted task times through the unfinished stages and the jobs that wait for them.

Without a previous night a job's size is extrapolated from its finished tasks. If nothing is known of the remaining jobs there is no estimate.
Replaying the previous night's progress curve was considered and not built: a first night's curve is bent by JIT warm-up.

`bench/faults/operations.py estimate`, scale 1, 2 workers x 4 cores x 2 GB on 8 reserved cores of a busy machine. Estimated duration over real duration, one run each:

| Workload | Night | Real, s | At 25% | At 50% | At 75% |
|---|---|---|---|---|---|
| nightly | 1 | 64.1 | 0.57 | 0.74 | 0.90 |
| nightly | 2 | 57.0 | 0.83 | 0.91 | 0.97 |
| telemetry | 1 | 42.0 | 0.65 | 0.74 | 0.95 |
| telemetry | 2 | 21.1 | 1.15 | 1.09 | 1.02 |
| telemetry | 3 | 14.9 | 0.80 | 0.92 | 0.98 |
| TPC-H | 1 | 21.1 | 1.09 | 0.94 | 1.20 |
| TPC-H | 2 | 17.6 | 0.98 | 0.92 | 0.96 |
| TPC-H | 3 | 15.2 | 1.15 | 1.01 | 0.98 |

Two of the first nights are early, presumably because small jobs run first and unstarted jobs are assumed to be like them.

## The previous night

Runs have no name, and ids differ each night. Two runs are the same night if they share half of their job names, without dates. Each run is indexed under the 8 smallest
hashes of its names (MinHash), so the lookup does not depend on how many other runs lie between.

## The store

One file per job would be 1.8 million files a month, and the log must stay small. H2's MVStore is an ordered map in one file, in 370 KB of Java. Every coordinator derives run
records from its own replica. Stages are known only to the driver, which sends them to its peers; a coordinator that missed them asks on demand.

With `history.max-bytes` at 40 MB and 1,300 runs a second the file reached 124 MB: MVStore keeps freed space for 45 s, because it does not sync. The store now syncs
every second while it changes and reuses space after 2 s. The same test, at 700 runs a second on a busier machine, kept the file at 20 to 25 MB.

## Spill of other runs

A run's counters were the change of the workers' counters, so overlapping runs counted each other. Tasks report their own spill, but shuffle output is mostly written out
after its task's end, and pushed pages belong to no task. A run now reports the larger of its tasks' sum and what the workers counted while it was the only unfinished run.
That is as before for a run alone, and a lower bound otherwise.
