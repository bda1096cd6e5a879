# Job order: shortest first, unless a critical path is at risk

## Problem

Jobs ran longest first, for the makespan. Small jobs were admitted at once and finished last, so the worst
slowdown against running alone was 213x, 94x and 49x for the small, medium and large third of a night.

## Options

- **Admit jobs only when cores are free.** That improves the slowdown from admission and nothing that a user sees.
  Not built; `bench/memory/slowdown.py` also reports the slowdown from submission, so that it cannot pass as a gain.
- **Shortest first.** The last job is then the largest, and a hot key in it would run alone at the end.
- **A static rank of size minus longest task.** On paper no weights suit both cluster sizes: with 19,200 cores
  every job's longest task exceeds its work per core, so the order becomes longest first again.
- **Shortest first, with promotion by slack.** Chosen. The job with the longest remaining critical path goes first
  once twice that path exceeds the run's remaining work per core. That is late on a small cluster and at once on
  a large one. A skewed task also precedes its run's other tasks on the worker, where its job now ranks last.

## Result

2 workers x 4 cores on an 8-core virtual machine, scale 0.25, ample memory.

| Order | Makespan, three alternating runs | Busy cores |
|---|---|---|
| Longest first (the same build with the sign of the size term changed) | 17.0, 17.2, 15.4 s | 95 to 99% |
| Shortest first | 15.7, 16.1, 15.7 s | 96 to 98% |

The worst slowdowns fell to 9 to 17x in every class, except for one medium job at 52x in one of three runs,
which was not traced. The earlier figures came from a night with a cold JIT and no profiles, so they overstate the
gain somewhat. Little is left: all 60 jobs arrive at once, so some job waits for the whole night of 18 s, which
is over 6 times the largest job's time alone.

The cost is that light jobs are finished before heavy ones start, so they cannot fill the cores that memory
leaves idle later ([admission](predicted-admission.md)).

## Order by location

Jobs were ordered by table name only. A reader of ``parquet.`/d/t` ``, or of a table attached at `/d`, did not wait for
the job that wrote the directory table at `/d/t`, and silently read the previous night's files.

| Option | Why not |
|---|---|
| Lock only the location, instead of the name | Partition ranges belong to a name; backfills of one table would run one at a time |
| Add the other names as inputs at submission | A later run's writer under a new name would not wait for an earlier reader |
| A lock per name and location, conflicting only across names | Chosen. An index by literal prefix finds ancestors and descendants |

Locations are resolved (symbolic links, dot segments, `s3a:`) at submission, because the state machine may do no I/O.
Edges by location are soft: "read `/d`, stage it, overwrite `/d/t`" in separate files was a valid run, and moving the
reader after the writer would have made it a cycle. On a cycle, the edges that contradict the order by name are dropped.

Writing this showed a second anomaly, under one name too. A reader releases its lock at admission because it then has a
snapshot, but a directory is listed only at planning, which a backlog or a failover delays. A later append could commit
first. Holding the read lock to the end would delay the writer's start and `DROP`; instead only the writer's commit waits.
