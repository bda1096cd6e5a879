# Placement on hundreds of hosts

## Problem

[24 real hosts](racks-on-real-hosts.md) had 62 to 73% of the throughput per core of 6. Most scans were remote, and a night that began with its small jobs
left 40% of the cores idle. On 100 real hosts, about 800 of the 2,585 GB received were remote scans, at about 12 CPU seconds per GB.

## Two ways to measure

The fault simulation models rows, not time, and `willow simulate` has its own driver without files. So neither could compare placements.
`TenantNight`, among the coordinator's tests, runs three production control planes against workers that only spend time:

| Modelled | Value |
|---|---|
| Jobs | 60 for each four hosts of 2 cores: the stages of a nightly run's report, scaled to 0.6 |
| A task | Its share of the stage's CPU time, 6 ms, and 6 ms more for a stage's first task on a worker. Workers run by rank, and preempt |
| A transfer | 0.5 ms and 4.5 s per GB at each end |
| A coordinator | 15 ms of planning per job and 0.4 ms of its event loop per task, each in series |
| Slow hosts | A tenth have half the speed |
| Not modelled | Memory, disks, caches, the JIT, continuations, plan switches, shared stages, pushed shuffles |

With the old rules, the report's own CPU times and a coordinator of 50 ms per job and 0.9 ms per task, it showed both symptoms on 24 hosts: 76 to 82% remote scans, against 8 to 17% on 6, and 32 to 52% busy cores in the second night's first 15 s.
Its class path is that of the tests of `coordinator/server`; `-Dhosts=400` and the other properties are in its `main`.

The real runs are of 24 worker processes of 2 cores, each with its own loopback address and TLS off, on one busy machine of 32 cores. They ran one tenant of scale 0.25,
so a few files are very hot. The rules alternated in one running cluster, the first two rounds were the warm-up, and outputs were not checked.

## Results

**Simulated.** The second night has the first one's profiles. One run each; seeds differ by about 2 s.

| Rules | Hosts | First night, s | Second night, s | Remote scans | Tasks |
|---|---|---|---|---|---|
| Old | 100 | 63.4 | 60.1 | 77 to 82% | 64,000 |
| Only fewer tasks | 100 | 60.3 | 57.5 | 63 to 80% | 35,000 |
| Only waiting for a replica | 100 | 55.8 | 55.3 | 2 to 3% | 64,000 |
| All, with a new seed | 100 | 54.0 | 52.6 | 2 to 3% | 35,000 |
| Old | 400 | 64.3 | 67.4 | 77 to 85% | 254,000 |
| All, with a new seed | 400 | 56.3 | 56.8 | 5 to 9% | 143,000 |

So 400 simulated hosts have 93 to 96% of the throughput per core of 100. The rest is the start, while the planners fill the cluster, and a tail of 3 to 5 s.
With five times the data, 100 hosts took 267 instead of 294 s.

**Real processes,** three rounds:

| Rules | Worker CPU, s | GB written to sockets and files | Seconds |
|---|---|---|---|
| Old | 179, 163, 157 | 8.5, 8.5, 8.4 | 11.6, 9.5, 9.6 |
| Waiting for a replica | 148, 141, 153 | 7.4, 7.3, 7.7 | 9.6, 6.8, 9.1 |
| And fewer tasks | 133, 139, 138 | 7.2, 7.9, 7.3 | 8.6, 7.4, 8.1 |

The JVMs were still warming up, which favors the later row of each round. Fewer tasks alone, on 16 workers, took 174, 169 and 152 CPU seconds against 188, 193 and 167.

## Scans wait for a replica

A worker has four slots per core, and two tasks per core keep it busy. So the upper slots can wait for local work at no cost. A scan of stored files takes the least
loaded worker that has a slot and one of its files. Without one it is skipped, and later jobs get the slots. It runs elsewhere only on a worker below two tasks per core,
or after 3 s without a local start. [Job affinity](job-affinity.md) no longer applies to these scans; it still holds a job's later stages together.

| Option | Result |
|---|---|
| Choose the job by one sampled free worker, as the pilot proposed | Not built. A worker without local work would still get a remote task for each free slot, although it has six others |
| Park waiting jobs in a queue of each worker | Not built. Asking the first 128 jobs took about 5% of the simulator's CPU time, and needs no state that a failure must repair |
| Remote below 1.5 or 3 tasks per core; counting half of the other coordinators' tasks | No difference |
| A wait of 1 s | 3 to 5% remote scans instead of 2 to 3% |
| Never leave a free replica for an idle core | 1 to 2% remote scans and the same makespan. A job that runs alone would use three hosts |

A single host, a raised priority, a second queue's guaranteed tasks and a task that runs again never wait. A wide stage of a job that runs alone has files on every
worker, and keeps its [earlier rule](large-jobs.md).

Every remote reader of a file used to try the same replica first. The order now depends on the reader. That was not measured by itself.

## Fewer tasks

A job sized its stages for at least 16 cores, even as one of 800 on 800 cores. On one worker a small task is nearly free. Among many, each task decodes its plan on a new worker,
and a shuffle has maps times reducers transfers. From 8 workers on, the minimum is 4 cores. The partition count and the test for a hot key still assume 16:
with 8 partitions, no key could exceed 8 times the mean.

## Larger readers

With local scans, 400 real hosts received 17 instead of 26 GB each, but spent as much CPU time on the network: the cost was now per message. From that night's report I estimate 50 million
fetches of 70 KB. A typical large stage had 200 readers of 65 MB, each of which asked 150 workers. Meanwhile the median worker never granted 1 GB of its 5.9.

A reader now gets 2 MB of decoded input for each source worker. The limits are an eighth of the pool per core, 512 MB, and two tasks for each core of the job's share. So nothing changes below 32 sources, or on small workers.
On 200 simulated hosts at scale 4, the transfers fell from 5.4 to 2.5 million, and a first night from 179 to 171 s. The second night took 194 instead of 181 s, with idle cores.
Three seeds on 120 hosts traced such tails, of up to 30 s with either size, to the hot key of `user_visits`, whose plan the simulation does not switch.

Not built: keeping a stage's maps on fewer workers. Its files are scattered, so at best there is one worker for each file, about 30% fewer.

## Large jobs among the small ones

[A later design](many-small-jobs.md) replaced this rule.

Small jobs are bound by the coordinators and large ones by the cores. Shortest first runs the two phases one after the other, so their times add up.
While the workers have under two tasks per core, a run that exceeds the job limit now gets its largest job whenever its running jobs are smaller than its queued ones on average.
That bound prevents an overshoot, although the signal lags by the whole planning queue.

Simulated on 100 hosts, with slow coordinators of 100 ms per job and 3 ms per task:

| Admission | First night, s | Second night, s | Busy cores in the second night's first 20 s |
|---|---|---|---|
| Shortest first | 62.1 | 76.3 | 20% |
| **Mixed while the workers are underloaded** | 62.5 | 61.4 | 84% |
| Always mixed | 62.8 | 62.7 | 86% |

A first night gains nothing. Its jobs are ranked by the sizes of whole tables, which already mixes them.

## The tail: tried and not kept

A large job's task ranks last on its worker, and can wait there for most of the night. So the large jobs all end together, and a hot key's task may start last, on a slow host.
On 200 simulated hosts, first and second night:

| Variation | Makespan, s | Mean time to a job's commit, s |
|---|---|---|
| None | 56.5, 56.2 | 22.6, 20.6 |
| A job's rank grows by twice its wait for admission | 55.4, 54.9 | 24.3, 21.1 |
| By eight times | 55.8, 54.5 | 26.0, 21.6 |
| By twice, and always mixed | 55.3, 53.5 | 23.1, 22.1 |
| By eight times, and the other coordinators' tasks count against a worker's slots | 54.6, 54.4 | 26.1, 21.7 |

The gain of 2 to 4% is about the spread between seeds. It delays the mean job, and would change the order between runs. The real night on 100 hosts had no tail: half of the hosts finished 1 s before the last.

**Wrong guess: reducers should run where their maps did.** That saves a third of a shuffle whose maps read one file. But on the real hosts, jobs over seven or more days
had three quarters of the shuffled bytes, and their maps run on dozens of hosts. It was not built.

## Repair after the loss of a rack

Files with one copy were put at the head of the repair queue, but each worker takes part in only two copies at once, and a file that had to wait went to the end.
Files in one rack had no precedence at all. Each of the three cases now has its own queue.
