# A night of many small jobs on 25 hosts

## Question for real hosts

One machine shows the coordinators' limit, but not the cost of the network, nor whether the cores stay busy when transfers take time.
Where does the time of 5,925 mostly small jobs go on 25 hosts of 4 cores, and what does each change gain there?
A second question, whether large jobs still collapse on 1,000 small workers, is answered in [overloaded hosts](overloaded-hosts.md).

## Method

`scaling.tenant_night` with 80 tenants. Of each ten, one has scale 0.7, two 0.2, three 0.07 and four 0.03: 36 GB of input, 31 GB of output and 95 GB of shuffles.
The median job needs 0.3 s of task time. Each host has one worker of 10 GB; there are five racks, TLS, and three more hosts of 4 cores for the coordinators.
The hosts are virtual machines, whose traffic passes through a tunnel on their own cores. A tenth to a fifth of their time is stolen, and from some hosts half.
A *cold* night is the first after a start of all nodes, and a *warm* one the next. Times run from the logged submission, which takes 3 to 6 s more.

## Result

New seeds, and three alternating rounds of 353a5cc7 and 9d0c34ae. Each build loaded its own tables. All 5,925 outputs of each build's first warm night match DuckDB's; the other nights' were not checked.

| Seconds | 353a5cc7 | 9d0c34ae | Ratio of the medians |
|---|---|---|---|
| Cold | 182.9, 202.0, 172.2 | 91.0, 91.1, 90.9 | 2.0 |
| Warm | 175.9, 164.6, 146.3 | 78.3, 76.1, 73.1 | 2.2 |

In the first two rounds 19 to 22% of the time was stolen from 353a5cc7's warm nights, and 13% from the others. The third round, with 13 and 11%, is the fairest: 2.0.

## Where the time goes

The third round's warm nights. Every host worked until the last seconds, so the table counts jobs instead of hosts.

| | 353a5cc7 | 9d0c34ae |
|---|---|---|
| Makespan, s | 146 | 73 |
| Limit, s: the workers' CPU time over 100 cores | 77 | 51 |
| 50%, 90% and 99% of the jobs finished, s | 21, 64, 120 | 42, 68, 72 |
| A job's duration, median and p99, s | 0.9, 25 | 3.9, 17 |
| Until 90%: Willow, tunnel and interrupts, stolen, idle, disk | 50, 12, 13, 23, 1% | 71, 12, 11, 6, 0% |
| Tasks | 98,200 | 38,600 |
| GB received by the workers' hosts | 292 | 134 |
| CPU seconds of each coordinator | 219, 37, 40 | 45, 42, 38 |
| The last jobs | Large sorts, admitted after two thirds of the night | Jobs of 1 to 2 CPU seconds |

**The cost:** the median job commits twice as late, since small jobs no longer all go first.

## Admission and order

Shortest first ran the small jobs while the cores waited for the leader, and left the large ones for the end. Admitting them early did not help alone, because their tasks still ranked last.

- **Mix.** A large run takes its largest job, counting its dependents, whenever the admitted jobs are smaller than the waiting ones on average, and otherwise its smallest.
- **Order.** Its jobs rank by their start. The first form [overtook earlier runs](bugs/large-run-overtakes-earlier-job.md).
- **Drivers.** A backlog of over 512 jobs is shared at once, and the readers of one table prefer one coordinator. That preference was not timed by itself.
- **Limit.** Four jobs for each core on eight or more workers.

These are single warm nights with other seeds, in the order in which they ran. Equal builds differ by several percent as the stolen time drifts, and later nights have a warmer JIT.

| Build | Seconds | Workers' CPU, s | GB received | Remark |
|---|---|---|---|---|
| 353a5cc7 | 142.8 | 7,540 | About 260, estimated | 28% idle until 90% of the jobs |
| Mix, order, drivers, and a limit that rises while workers have under two tasks per core | 84.8 | 5,820 | | More running jobs also make fewer tasks: 61,600 |
| The same, ranked by size | 82.9 | 5,570 | 175 | The last 1% of the jobs took 12.7 s instead of 0.9 |
| The same, admitted shortest first | 78.6 | 5,320 | 177 | Up to 35% idle among the small jobs; half of the jobs had finished after 19 s |
| Mix and order, with [shuffles near their input](shuffle-locality.md) | 74.8 | 5,370 | 152 | |
| The same, with the limit fixed at 128 | 76.2 | 5,490 | 150 | |
| The first [savings on the workers](worker-cpu.md) | 75.9 | 5,240 | 162 | 9% idle |
| A fixed limit of 400 | 75.5 | 5,360 | 156 | 7% idle |

So nearly all of the gain came with the first step, and these nights do not separate its parts: **the mix and the higher limit have no proven gain in the makespan.** The order removes the tail.
The mix stays because it spreads the coordinators' load over the night, which should matter when there is less work per job; that night was not run.

**Wrong guess: the number of tasks on the workers shows whether they are busy.** Most of a worker's 16 tasks wait for the network, so the rising limit stayed at 128 with 9 to 20% of the cores idle, and otherwise jumped to 512. The fixed limit replaced it.

## Faults

| One night each | Seconds |
|---|---|
| The leader is killed after 16 s, in the build with the fixed limit | 81.3, with two hosts wrongly avoided as slow. The workers' idle time did not rise in any second. All outputs match |
| One host is limited to 20 Mbit/s after 20 s, in 9d0c34ae | 77.4, against 73.1 just before. It was avoided after 10 to 18 s, and 894 attempts were repeated. All outputs match. No other host was avoided in that build's seven nights |

## What stands in the way

- The workers compute for 51 s of the 73. The tunnel and the hypervisor take most of the rest, and no part of [their profile](worker-cpu.md) dominates.
- The coordinators use 21 ms per job. With 6.5 tasks per job that is 3.2 ms per task, against a target of 0.5. Most of it is [paid per job](job-cost.md); [a task](task-cost.md) costs 0.3 ms among stubs.
- The first seconds are spent on parsing the run and planning its first jobs.
