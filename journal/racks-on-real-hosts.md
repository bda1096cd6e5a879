# Racks and scaling on real hosts

## The question

The columnar exchange, three copies, racks and recomputation have only run on one machine, where bytes cross no network and all
workers share one page cache. Before a night of 1 TB, a pilot must answer:

1. Do 24 hosts keep 85% of the throughput per core of 6 hosts, with the same work per core? If not, what bounds them?
2. Does every job commit the right rows when one of three racks, with its coordinator, is destroyed in the middle? What does that cost?
3. How much disk and time does a host need for each GB of input?

Six hosts are the fewest with three racks in which a file's three copies are not on every host.

**The answers: no, 62 to 73%; yes, at 11 to 31% more than the lost cores explain; and 4.8 GB of disk.**

## The method

`scaling.tenant_night` ran one tenant of scale 0.6 (1.87 GB, 60 jobs, seeds from 7300) for each host, with the build 98c74463.
The two clusters ran at the same time, with three racks and three coordinators each: 360 jobs over 11 GB, and 1,440 jobs over 45 GB.
A host is a virtual machine with 4 cores and one worker of 10 GB, with TLS. Its traffic passes through a tunnel, and each GB received costs
about 9 CPU seconds outside Willow's processes. The hypervisor took 4 to 8% of the CPU time on average. Every figure is one run.

| Choice | Reason |
|---|---|
| Many tenants, not one large data set | One host can compute a tenant's references with DuckDB. [The earlier night](large-night.md) needed Spark on the same hosts, which had not finished after five times as long as Willow |
| Both engines compute a digest in SQL, from MD5 | No output is copied, and a destroyed host takes no reference with it. Row order is not checked |
| The same jobs at each size | The work per core is equal by construction. But no job reads more than 1.9 GB, so wide shuffles and spilling are not tested |

A host generated its tenant in 39 to 58 s, computed the references in 133 to 207 s, and imported the tables in 36 to 82 s.
The inputs and outputs then took 9 GB of each disk.

## Scaling

CPU seconds and GB are means per host. The last column compares with the first night of 6 hosts for a first night, and otherwise with the mean of the other two.

| Hosts | Night | Seconds | Worker CPU | Idle CPU | GB received | Jobs per core-hour | Of 6 hosts |
|---|---|---|---|---|---|---|---|
| 6 | First | 136 | 358 | 65 | 8.8 | 397 | |
| 6 | Second | 110 | 291 | 48 | 8.7 | 492 | |
| 6 | Third | 116 | 298 | 61 | 8.6 | 464 | |
| 24 | First | 185 | 412 | 167 | 13.1 | 292 | 73% |
| 24 | Second; one host lost 55% of its CPU time to the hypervisor | 182 | 372 | 183 | 13.2 | 296 | 62% |
| 24 | The worker on the leader's host is drained | 162 | 370 | 116 | 14.4 | 333 | 70% |
| 24 | And `TaskLocality` applies to small stages | 153 | 354 | 111 | 12.1 | 352 | 74% |
| 24 | And `JobAffinity` is off | 143 | 349 | 91 | 11.4 | 378 | 79% |

The last three rows count the drained host's cores; without them they are 73, 77 and 83%. The last two started with restarted coordinators.
Every job committed in every night. The outputs of the first nights were checked, and all 1,800 match. The disks were no limit: I/O wait was below 1%, and nothing spilled.

### Scans lose their locality

Each host shuffles 4.6 GB and receives about 2.7 GB of replicas. The rest, by subtraction, is mostly remote scans: 2 GB on 6 hosts and 7 GB on 24.
Slots free up one at a time, and the next task in order is local to that worker with a probability of 3 in 24. `TaskLocality` corrects this only for a
stage with as many tasks as the cluster has cores, which few stages have on 96 cores. `JobAffinity` then confines a job to four hosts, whichever hosts store its files.

The two experiments are not on main, because they had no time for the simulations and the fault tests:

- In `TaskLocality.chooseTask`, a small stage also qualifies while there are as many running jobs as workers. It saved 2.3 GB per host and 6% of the time.
- `JobAffinity.isEnabled` returns false. That saved 0.7 GB and 7% more; it was not run alone. It is no fix as it stands: affinity [gains 15% on small workers](job-affinity.md).

On hundreds of hosts, a stage has no file on most workers, so the first change will gain less. The driver must then choose the job by the free worker:
among the first runnable jobs, one with a pending task that is local to it.

### The leader bounds the small jobs

The leader drives all 128 admitted jobs, and used 147 to 233 CPU seconds, or 100 to 160 ms per job of 46 tasks. Each follower used about 30.
Small jobs go first, so a thousand of them came in the first 50 s, at 20 jobs per second, while 40% of the cores were idle. With the leader's host to itself, the rate was 30.
In a profile of that phase, the event loop had about 40% of the samples, and the planners with their footer reads as many.

### A default coordinator encrypts at 44 MB/s

Below a heap of 4 GB, a coordinator has only the C1 compiler, which lacks the intrinsics for AES-GCM. On one core of the build machine, records of 16 KB
are encrypted at 41 to 45 MB/s with `-XX:TieredStopAtLevel=1`, and at 3.4 to 7.4 GB/s without it. Every footer, task assignment and heartbeat of a cluster
of several hosts pays this. [The comparison of the compilers](large-runs.md) was made on one machine. `--coordinator-heap 4g` has C2, but was not run here.
Coordinators with TLS [now have C2](soak.md#c2-for-coordinators-that-encrypt).

## Losing a rack

| | 6 hosts | 24 hosts, with the drained worker |
|---|---|---|
| Destroyed | 2 workers and a follower, after 52 s | 7 active workers and the leader, after 75 s |
| Committed, and equal to DuckDB's | 360 of 360 | 1,440 of 1,440 |
| Seconds without the fault | 113 | 162 |
| Seconds if only the cores were lost | 144 | 200 |
| Seconds | 159 | 262 |
| Workers suspected after | 2.6 s | 2.6 s |
| Repair complete | Not timed | Within 4 minutes; 451 files were still in one rack after 3 |

On 24 hosts, the new leader was elected in 1 s, but it took 60 s to adopt the 128 running jobs, and meanwhile half of the cores were idle. That is about half of the
excess. It used two cores of a saturated host, and had to plan each job without cached footers. In a second failover, on the remaining hosts, its virtual threads,
which read the footers, used 113% of a core, and its planners 7%. The slow encryption is the likely cause, but that profile was lost.

## What is left

[The night on 400 hosts](where-the-time-goes.md) followed this pilot, with a `tenant_night` that loads its tenants in another way.

1. Give a coordinator with TLS the C2 compiler, and measure the night and the failover again.
2. Choose tasks by the free worker's files, as above. [Done](placement.md), like the next two.
3. Admit some large jobs while small ones leave cores idle.
4. `BlockRepairer` puts files with one copy first, but not those in one rack.
5. After the failover the report had a `task_retry_count` of 0, although seven busy workers were lost. The counters are the driver's, and the leader was lost with those workers. Its successor cannot tell their tasks from unstarted ones.
6. In the second failover one coordinator was destroyed and another had been restarted. About 35 s later, `cluster status` showed no leader and the third as down,
   while that one's log showed it adopting jobs. The cause was not found.
