# The coordinators' CPU time per job

## Problem

On [24 real hosts](racks-on-real-hosts.md), the leader spent 100 to 160 ms on each job and finished 20 to 30 a second, while its followers idled.
After a failover, it took 60 s to adopt 128 jobs. Four hundred hosts need several times that rate.

## Method

| Setup | What it shows |
|---|---|
| 16 real workers on 16 loopback hosts in 3 racks, TLS, 24 tenants of scale 0.004, 1,440 nightly jobs, tasks of at most 256 KB | Footers of stored files, and real heartbeats |
| `bin/bench control-plane night`: 400 stub hosts in 10 racks, TLS, 6,000 nightly jobs of 9 tasks over attached files | What grows with the workers and the running jobs |
| Profiles from 100 and 400 real hosts | The weight of each part with 138 tasks per job |

The first two ran on one machine of 32 cores at a load of 100 to 230, so only their CPU times count. Shares are those of async-profiler's samples.

## Footers

Each footer took a new TCP connection, a TLS handshake and an authentication. Each *cached* footer took a new virtual thread, once for every
column that the optimizer profiles. Real workers, coordinators with C1, one run each:

| Change, cumulative | Leader, ms per job | All three, ms per job |
|---|---|---|
| None | 84 | 115 |
| Footer reads use the workers' `ConnectionPool` | 58 | 82 |
| Cached footers are used on the planner's thread, concurrent reads of one footer share a request, and the first five changes of the next table | 40 | 72 |

Virtual threads are not preempted, and Raft's messages and the heartbeats share their carriers. After a failover, eight planners could start over 500 handshakes
at once. Now 16 run at a time, and one that takes over 250 ms no longer counts, so a dead host delays no other read. That bound was not timed.

| Not built | Reason |
|---|---|
| A summary of the footer in the task's result | Only the writer's driver would get it. The reader's is usually another coordinator, and after a failover always |
| The summary in the log | It would multiply the catalog's 17 bytes per file |
| Reading footers over the control connection | They would delay task results and heartbeats. With pooled connections, reading them is under 5% of the samples |

## The event loop

| Cost | Share of the loop before | Change |
|---|---|---|
| Each stage's layout averaged the spill rates of all workers, three times | 10%, 400 stubs | Cached until a rate or the workers change |
| Each job listed all workers to find one that fits | 2%, 400 stubs | The first worker is tried first |
| Each ended job made the next task start sum the memory claims of all jobs | With the periodic sum 5%, 400 stubs | Only a refusal repeats the sum |
| The heap estimate of a stage, twice, and the removal of literals for its profile key | 13%, [large run](large-runs.md) | Done once, on the planner's thread |
| The leader drove all jobs unless over 128 ran at once | | It also shards above 51 jobs a second |
| Each heartbeat checked every job with files on its worker | 9% on 100 real hosts, 7% on 400 | Every 2 s while the worker is busy |
| The periodic sum of the memory claims | 9% on 100 real hosts, 4% on 400 | Its interval grows faster above 160 jobs, to 250 ms |

The shares bound each change's own gain; only their sum was timed. With stubs, in ms per job of all three coordinators, three alternating runs of two nights each:

| Build | First night | Second night |
|---|---|---|
| Before, C1 | 43, 43, 45 | 38, 38, 38 |
| After, C1 | 35, 33, 37 | 31, 35, 34 |
| After, C2, which is now the default with TLS | 53, 53, 57 | 32, 30, 32 |

C2 compiles for about 40 CPU seconds in each coordinator. I expected it to halve the second night, since interface calls and type checks are a tenth of
C1's samples. It does not: a sixth of the time is in the kernel, waking threads. A message passes the poller, a carrier and the loop, and its answer the flusher and a carrier.

## Failover

With 400 stubs, the leader was killed while about 1,550 jobs ran. Each of the others adopted 259 of its jobs: the first after 3 s, and the last after 7 and 8 s.
Every job asks every worker, so that is 207,000 messages each way. One run.

## On 400 real hosts

With the footer changes and the first five above, a night of 6,245 jobs and 859,000 tasks took 450 s, and 0.9% of the cores were without a task. Each coordinator
used 1.1 cores, of which the leader's loop had 27%. When the leader's rack was destroyed at the peak, its 104 jobs were adopted, and no job failed.

## What is left

- Starting a task is 44% of the loop there: choosing the job and the worker, decoding the task's splits twice, and encoding the assignment by reflection.
- The leader compares each worker's files with the newest 4,096 jobs once a minute, which is 14% of its loop at 400 workers.
- Planning a view over 104 tables allocated faster than ZGC collected, and the cluster idled for about 10 s. The optimizer plans a table's splits again for each
  set of columns that it estimates. That is the likely cause; no profile covers those seconds.
- `cluster status` waits 500 ms for each coordinator, so it shows one that is saturated as down. That probably explains the last item of the [pilot](racks-on-real-hosts.md).
