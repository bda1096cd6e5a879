# Three copies at the commit

## Problem

A commit had two copies. Repair added a third afterwards, and only with three hosts. A disk that was lost just after a commit left one copy, and beside a corrupt copy none.

## Options

| Option | Assessment |
|---|---|
| Require three | A dead or slow third worker would stop every write of a three-worker cluster. Not built |
| A chain, as in HDFS: the first replica forwards to the second | Halves the writer's traffic, but a slow first replica delays both, and its failure loses both. Not built |
| The driver has the third made before the commit | Reads every file again, and adds a round to each job. Not built |
| The writer streams to two replicas, and needs one | Chosen |

Neither replica is the required one, so whichever is slow is dropped: after 2 s plus twice the other's time. The writer then skips it for 20 s, or every file would pay that delay.
The driver keeps only the copies that it can trust, and commits with two. The leader's repair adds the rest, and also brings the files of earlier releases to three.

On one host the target follows the workers that are up and have space. Counting stopped ones, as is done for hosts, would keep a drain waiting for a worker that no copy needs.

The first version made third copies until 64 MB were free. A one-host cluster of release 0b763326 on a 1,200 MB disk, 65% full, was 97% full 30 s after its upgrade,
and a job of 61 MB that had fitted before waited for good. Third copies on one host now stop while the disks have fewer free than stored bytes, so they take at most a quarter of the space that two copies left free.

| Alternative | Why not |
|---|---|
| A fixed fraction of the file system | A small cluster on a large, mostly full disk would get no third copy |
| Delete third copies when a job needs space | The job first fails and waits, and no copy of a live file is deleted anywhere else |

`PlacementPolicy` replaced the rules in `Members`, `WorkerRegistry` and `DiskSeparation`. A `Location` has a rack, which no rule uses yet.

## Cost

One `CREATE TABLE AS` of 30 million generated rows, 430 MB, on three workers with one core each, on one disk. Alternating runs of release 0b763326 and this change.
The 32-core machine had a load of about 20 from other work, so the wall times are only indicative.

| Copies | Workers' CPU, s | Wall time, s | Written to disk, MB | Sent, MB (computed) |
|---|---|---|---|---|
| Two | 11.0, 9.5, 9.4 | 4.0, 3.2, 3.3 | 860 | 430 |
| Three | 12.0, 10.7, 10.7 | 3.9, 3.5, 3.5 | 1,289 | 860 |

That is about 2.7 CPU seconds for each GB of output, or 9 to 14% of a job that does little but write.

A cluster of three or more hosts stores no more than before, and saves the repair's read of each new file. One host with three or more workers stores half as much again.

## What remains

Two faults can still destroy two copies: with two failure domains, or with three workers whose copies share two disks. No placement avoids that, so it is a documented limit.

Tests: `BlockStoreTest.streamsToTwoReplicas`, `continuesWithTwoCopiesWhenEitherReplicaDies`, `skipsASilentReplicaAfterItsFirstBlock`, `ClusterSimulationTest.commitNamesThreeCopies`, `ThirdCopySpaceTest`,
`ReplicaPlacementTest.commitHasThreeCopiesAndProceedsWithTwoWhileAWorkerIsPaused`. Two tests assumed two copies: `copyThatIsErasedBeforeItsTaskIsReportedDoesNotCount` now erases both
replicas, and `lossOfAThirdCopyLeavesNoPairOnOneDisk` no longer needs a drain to get a third.

## Cost on a night

Nightly workload, scale 0.75, seed 9043, 32 idle cores, 64 GB in total, new JVMs, three alternating runs with checked outputs. The later commit has all other
changes up to 7d2c5967 too. With one worker there are no replicas, so that row shows those changes alone.

| Workers | 0b763326, s | CPU, s | 7d2c5967, s | CPU, s |
|---|---|---|---|---|
| 1 | 14.6, 12.4, 12.3 | 397, 335, 331 | 13.2, 12.7, 12.3 | 356, 341, 332 |
| 4 | 16.4, 15.4, 14.6 | 457, 426, 404 | 15.2, 15.8, 16.1 | 417, 431, 443 |

The third copy adds 3% to the median makespan and 1% to the CPU time, which is within the range of the runs.
