# The cost of a fault

All runs: 8-core VM, scale 0.4, ten 1-core workers.

## Slow first commits after a failover

Two of ten runs took 5.3 and 7.3 s. The guess was that the new leader plans all jobs again. But the same
one-task statement once took 4.9 s with no fault at all. Its task waited for admission: drivers send
priority tasks beyond the slots, and the worker queued them until a long task ended.

| Change | Effect |
|---|---|
| A worker admits one priority task per core beyond its slots | Slowest of about 100 statements under load, in two alternating pairs: 2.5 and 1.4 s before, 2.2 and 1.3 s after. Those over 1 s: 13 before, 5 after. The builds also differed in other commits |
| A closed port marks a coordinator as failed at once | The leader used to wait for its 2 s timeout. Not measured alone |
| The planner takes statements of higher priority first | Not measured alone |

Together, twelve runs took 1.7 to 2.4 s. Four runs of the old code on the same VM took 1.3 to 2.6 s, so its
misses were not reproduced. A few statements still wait 1 to 2 s for a core after their admission.

## A killed worker

One earlier pair cost 17.2%. The harness now samples the workers' CPU time. The survivors stay saturated
until the last 2 s, and 16 to 42 tasks run again, so recovery leaves neither idle time nor measurable
repeated work. The old code cost 4.4% and 4.9%. Undisturbed runs alone vary by 9%, so the outlier was
probably the machine. Nothing was changed.

## Retries without a fault

Such a run logged no failed attempt and no suspected worker, which leaves speculative attempts. They are
now counted apart: eight fault-free runs, three of them on 256 MB workers, had no retry and two duplicates.

## `cluster up` after `down`

165 cycles did not reproduce the one reported failure. Three possible causes were found: a deposed first
leader that never became ready (raft-rejoin.md), a stop that returned before the last thread had released
the ports, and another process on a stopped coordinator's port. The first two are fixed. The third is now
named in the error, which used to be empty.
