# Many files, a blocked queue, and tasks that crash their worker

## Split lists

Eight `count(*)` jobs over 20,000 files of 20 rows exhausted the heap of two 256 MB workers. A file cost nothing in task
sizing, so one task got all of them, and its splits were outside every budget.

| Where | Before | Now |
|---|---|---|
| Coordinator, per job | An object per split, about 300 bytes | Deflated pages of 16 splits, in a mapped file above 64 KB; 20 bytes of heap per page |
| One message | Unbounded; refused at 53,000 files | About 48 KB, or 340 files with short paths |
| Worker, queued task | Decoded | Encoded within the budget for plans, or in pool pages |
| Worker, running task | Not counted | 768 bytes per split in its heap share |
| Worker, finished task | Objects for its statistics and files | Encoded |

A cost per file alone is not enough: tasks grow with the table and with a broadcast, and a text split can carry a
kilobyte of options. So the encoded size has its own limit.

`bench/scaling/many_files.py` ran on two 256 MB workers and a tmpfs, on a machine with three to four times more threads than cores:

| 48 concurrent jobs, 1,000,000 files | Result | Workers' peak resident size |
|---|---|---|
| Each reads a 48th (`--parts 48`) | All correct in 120 s, no retry | 152 MB |
| Each reads all | Stopped after about 11 minutes, with all 48 planned and 6 committed | 167 MB |

A file costs about 350 microseconds there, so the second run would take five CPU hours. A third of that is thread handoffs,
because a tmpfs refuses non-blocking reads. The coordinator held 170 MB of live objects with half of the jobs planned.

Such a job has 2,930 tasks, and each output keeps an estimated 400 bytes of heap until the job ends. Jobs of equal rank took
turns in that run, so a job now waits to start while the started ones have more than one output per 12 KB of pool. A
single job has no such limit.

## Backfill

A queued task that did not fit kept all tasks behind it waiting: 36 jobs for up to 17 minutes.

| Option | Verdict |
|---|---|
| Overtake only if the oldest task still fits beside the newcomer | Nothing overtakes a task that needs the whole pool |
| Overtake while earlier tasks block the oldest one | A simulated wide task finished at step 53 instead of before 30, although its blocker was short |
| **The same, once a blocker has run for 100 ms** | Chosen |

The driver also stops sending tasks with large minimums to a worker that already has one waiting, since they would take
every slot. On 2 x 256 MB, with a task that holds an 80 MB value running on each worker and two more queued, 36 small
jobs took 38 ms at the median and 60 ms at most. Alone they took 63 and 109 ms; the machine was busy, and the JVMs less warm.
On an idle machine, with one such task running and 8 or 9 tasks queued on each worker, they took 43 ms against 79 ms alone. All four
large jobs then committed the right sums within 18 s.

## A task that crashes its worker

| Option | Verdict |
|---|---|
| Fail a job whose task was lost with three workers | Three ordinary kills would fail a job |
| Catch `OutOfMemoryError` | Any thread may get it, and it misses a segmentation fault |
| **The next process reports the crash** | Chosen: only the JVM's own crash leaves an error file |

Running attempts are listed in a mapped file, which costs no system call. A task crashes a worker about three times before
its job fails: once unnoticed, perhaps once more before the report arrives, and once alone. Without a supervisor no
report ever comes, and only a growing delay protects the remaining workers.
