# Where the time goes

## The question

The main job is a night of 6,000 jobs on 400 machines. It has run on at most 32 hosts, and [24 hosts](racks-on-real-hosts.md) kept only 62 to 73% of the
throughput per core of 6. One machine cannot show what 400 peers, remote scans and a real network cost. So, on 400 hosts:

1. How long does a night of 6,000 jobs and 1 TB take, beside the hardware's limit, and where does the time go?
2. Do they keep 85% of the throughput per core of 100 hosts?
3. Does every job commit the right rows when a rack with the leader is destroyed at peak load, and how long does the repair take?

**The answers: 450 s against a limit of 89 s, with busy cores and no tail; no, 64% in the only night of equal code, which also lost the rack and had fragmented tables; yes, and 69 to 97 s.**
The aim of twice the limit is missed: the best night, on 100 hosts, took 4.1 times the limit.

## The method

`scaling.tenant_night` ran the night and `scaling.time_table` made the tables; [large jobs](../docs/large-jobs.md#a-night-of-many-tenants) has the commands.
Every figure is one run. The hosts are virtual machines whose speed varies by up to 2x, and whose traffic passes through a tunnel on their own cores.

| | The user's night | This night | Ratio |
|---|---|---|---|
| Machines | 400 | 400 workers in 10 racks, and 3 coordinators of 8 cores | 1 |
| Cores and memory of one | 48 slots, 128 GB | 2 cores; a worker of 6 GB, with TLS | 1/24, 1/21 |
| Jobs | 6,000 | 6,245 | 1 |
| Input | 180 TB | 1.04 TB of Parquet; the jobs decode 29 TB and shuffle 3.6 TB | 1/173; 1/7 per core |

The budget of 1,000 core-hours set the size: it pays for 72 minutes of this cluster. Each of 104 tenants has 60 jobs over its own copy of a
data set of 6.2 or 12.5 GB (seeds 9102 and 9101), in which one user has 15% of the events. Five more jobs join, aggregate, window and sort the last day of all tenants, 2.2 billion rows.
The quarter has 100 hosts and 26 tenants. DuckDB computed each job's digest. The phases are the import of the two data sets from S3, their copy to the other tenants, and the night.

Each host samples its CPU, network and disk counters every second, and a client samples each worker's task counts. An idle core waits *for a task* while its worker has fewer tasks than cores,
*for memory* while a task is paused, and otherwise *on peers*. A host has finished a phase when its worker has used 99% of that phase's CPU time.
Ten hosts also ran async-profiler, and dumped their threads every 8 s.

**The limit** is CPU time, since the tunnel turns bytes into CPU time and the disks were never the bound.

| Least work | Counted as | CPU seconds |
|---|---|---|
| Operators | The [roofline](../docs/roofline.md), 112 s per unit of scale, for 312 units and 5% more for the wide jobs. It was measured on another virtual machine | 36,700 |
| Two remote copies of the outputs | 1,590 GB at 7.1 s per GB outside Willow, the cost during the copy phase | 11,300 |
| The shuffles, encoded as on few hosts | 3,310 GB at the same cost | 23,500 |
| **The limit on 800 cores** | The operators alone are 46 s, which a free network would allow | **71,500, or 89 s** |

## First table

The quarter ran the code before any change (7b4366a1). The 400 hosts ran f023cf1b, which has [local scans](placement.md), with the first two [changes below](#following-the-bottleneck).

| | 400 hosts: import | Copy | **Night** | 100 hosts: night |
|---|---|---|---|---|
| Seconds | 37 | 98 | **450** | 424 |
| The limit, s | | | **89** | 89 |
| Half of the hosts finished, s | 34 | 93 | 437 | 417 |
| 90% finished, s | 36 | 94 | 438 | 418 |
| The last finished, s | 36 | 98 | 439 | 418 |
| Computing: Willow in user mode | 3.3% | 29.8% | 45.1% | 42.3% |
| Sending and storing: Willow in the kernel | 0.7% | 11.6% | 12.7% | 13.2% |
| Sending: the tunnel and interrupts, with the disks' writeback | 2.2% | 21.7% | 23.3% | 24.4% |
| Waiting for the disk | 0.1% | 0.3% | 0.1% | 0.1% |
| Waiting for the hypervisor | 1.7% | 9.8% | 10.6% | 11.8% |
| Waiting for a task | 88.2% | 16.9% | 0.9% | 0.7% |
| Waiting for memory | 0 | 0 | 0 | 0 |
| Waiting with blocked tasks | 3.8% | 10.0% | 7.4% | 7.6% |
| Received per host, GB | 0.1 | 5.7 | 16.8 | 25.9 |
| A job from submission to commit: median, slowest 1%, s | | | 118, 438 | 130, 414 |
| From admission to commit | | | 20, 299 | 15, 312 |

One host's samples were lost. Of a worker's 8 admitted tasks on 400 hosts, 2.5 were blocked on a shuffle fetch and 2.1 on a scan's read, which includes the local disk.

**Why the last were last.** There is no tail: the last host finished 1 s after 90%. The last five had the median's work (683 to 727 CPU seconds against 729), and four of them lost more to the hypervisor (107 to 136 s against 99).
The last jobs were large joins that were admitted after 288 s, because small jobs go first; their longest chain of tasks is 10 s. The import is limited to 48 cores by its one S3 server.
The copy waits for one job, a union of 104 tables, which runs last.

So the machines are busy, and each needs less to do.

## Following the bottleneck

| Change | Why | Measured |
|---|---|---|
| 1. Large workers pull instead of [pushing](push-merging.md), and keep twice as many connections | A stage that *may* be pushed has no symbol tables. On 100 hosts that held for every wide stage, though few were pushed | 100 hosts, by the setting alone: 424 to 393 s, and 1,403 to 828 GB shuffled. That second night also had warm JVMs and profiles |
| 2. A dictionary's size times the hosts that fetch it stays near a sixteenth of the offered strings | A worker runs about one map of a stage, and sent 480 KB to every reader of a 70 KB segment. Serving dictionaries took 14% as much CPU time as serving the data on 100 hosts; fetches grow with the square of the hosts | Not run alone. On 400 hosts the share was 18%, and the shuffles were 9% larger per tenant |
| 3. [Scans wait for a replica's host](placement.md) | Most scans were remote | Not run alone. Remote reads fell from 4.9% of the workers' CPU time to 1.1%, and later to 0.5% |
| 4. A dictionary of up to 64 KB precedes the data in one response, and the end marker shares the last write | Fewer bytes had not lowered the tunnel's share: it took 12 s per GB on 400 hosts, and 8 on 100. The stages imply 50 million fetches of 70 KB. Each dictionary was a round trip and three more packets | Requests for dictionaries fell from 1.4% of the workers' CPU time to below 0.1% |
| 5. [Readers of many workers get more input](placement.md) | The same | With change 4: 859,000 tasks became 655,000, and a worker had 0.8 tasks blocked on a fetch instead of 2.5 |
| 6. A divided scan's parts have 75 ms of work apart from waiting for files | [The collapse below](#a-hot-file-collapses-the-copy) | 50 jobs that copy one file on 360 hosts: 12.9 and 13.5 s in 2,181 and 2,463 tasks before; 17.2 (cold JVMs), 8.4 and 6.1 s in 1,874, 1,141 and 916 tasks after |

I expected change 1 to gain far more than 7%, but encoding with symbol tables takes 8% of a worker's CPU time. Its first form compared the pool of a job's *share* with the threshold,
and 37 exchanges on 400 hosts were still pushed through rounding. Prefetching remote blocks was not built, since change 3 removed most of those reads.

## Second table

The build is f63501e1, with changes 1 to 5 and the other work up to it. **The processors differ from the first table's**: all were Zen 4, while the earlier ones had Zen 5's instruction sets.
The copy on 100 hosts took 10% more user time on them. The budget allowed only one more night on 400 hosts, so that night also lost a rack, after 200 s, and it read the tables that the collapsed copy had written.

| | 100 hosts: night | 400 hosts: import | Copy | **Night, with a rack lost** | Its first 182 s |
|---|---|---|---|---|---|
| Seconds | 368 | 47 | 594 | **620** | |
| The limit, s | 89 | | | **89** | |
| Half of the hosts finished, s | 356 | 46 | 583 | 554 | |
| 90% finished, s | 356 | 47 | 585 | 563 | |
| The last finished, s | 357 | 47 | 590 | 599 | |
| Computing: Willow in user mode | 57.8% | 4.9% | 6.9% | 44.6% | 54.2% |
| Sending and storing: Willow in the kernel | 10.5% | 0.9% | 2.3% | 9.8% | 12.0% |
| Sending: the tunnel and interrupts, with the disks' writeback | 18.1% | 1.6% | 5.0% | 18.1% | 17.9% |
| Waiting for the disk | 0.1% | 0.1% | 0.1% | 0.1% | 0.1% |
| Waiting for the hypervisor | 10.9% | 2.8% | 5.1% | 12.6% | 11.5% |
| Waiting for a task | 0.5% | 87.8% | 15.3% | 1.4% | 2.4% |
| Waiting for memory | 0 | 0 | 0 | 0 | 0 |
| Waiting with blocked tasks | 2.2% | 1.9% | 65.2% | 13.3% | 1.9% |
| Received per host, GB | 15.8 | 0.1 | 6.1 | 17.9 | 6.2 |
| A job from submission to commit: median, slowest 1%, s | 99, 356 | | | 121, 538 | |
| From admission to commit | 10, 257 | | | 24, 327 | |

The 40 destroyed hosts count as finished at their last sample, and the others' samples end 8 s before the night. The quarter's outputs were not checked in this run.

The quarter fell from 424 to 368 s on slower processors, and receives 39% fewer bytes. On 400 hosts, 4,169 jobs had committed after 195 s, against 4,142 in the first night:
about equal, again on slower processors. **No undisturbed night on 400 hosts has run with this build, and none with change 6.**

**Why the last were last.** They waited for others, on nine fragmented tables. Of the 192 jobs that ended after 500 s, 187 belong to the nine tenants whose copy had collapsed, and so do all 54 after 540 s.
Those tenants had twice the tasks of their equals for 5% more CPU time, and single scan tasks were blocked for up to 223 s; I did not find on which host. From 440 to 570 s, 41% of the cores' time was spent with blocked tasks.
The new leader's event loop was then saturated: 45% of its samples compared block reports with the catalog, 21% started tasks and 16% tried to speculate. The other coordinator's loop was 58% busy, and speculation was 38% of that.
Task counts come from heartbeats, so some of the blocked time may really be waiting for that loop. Either cause could have been made worse by the lost rack; one run cannot separate them.

### A hot file collapses the copy

51 jobs copy each file of the larger data set. In the second run, the three hosts of one file fell behind. Its readers looked like stragglers, because a task predicts its remainder from its elapsed time, and 700 cores were idle.
So they were divided; each part read its pages again, looked slower still, and was divided again. Nine jobs started 61,000 tasks where their equals had about 550 each, and took up to 541 s where the median took 70.
Reads timed out after 20 s on all three replicas, and 527 attempts were repeated. Each part wrote a file of its own. The first run had not collapsed.

Change 6 bounds the number of parts by the work. The test in its row has the same cause, but did not collapse without the change, so it shows only that there are fewer parts.

### Mistakes

- The first import on 400 hosts let 3,200 tasks read from one S3 server, which ran out of memory. The tasks retried as designed, and I watched for five minutes: 80 core-hours. `load` now caps the import.
- I did not look at the collapsed copy until it had ended, which cost the undisturbed second night: 115 core-hours.
- DuckDB ran out of disk for the references at scale 4 with 18 GB of memory; 28 GB are enough.
- In a rehearsal, a coordinator whose host also generated 12 GB of data failed a Raft append, and refused 122 queries as unavailable. They passed later. I suspect a slow `fsync`, but did not verify that.

## Losing a rack

The leader's host and 40 workers were destroyed while all cores were busy. Their destruction was spread over some seconds.

| | First build, 36 tenants and the wide jobs | Second build, the whole night |
|---|---|---|
| Destroyed after | 53 of 195 s | 200 of 620 s |
| Committed | 2,165 of 2,165 | 6,245 of 6,245 |
| Outputs equal to DuckDB's afterwards, with those of the night before | 6,245 of 6,245 | 6,245 of 6,245 |
| New leader after | 3 s | 3 s |
| Repeated attempts | 9,989 of 315,000 | 11,787 of 655,000 |
| Most files that lacked a copy | 48,002 | 43,312 |
| All repaired after, beside the night | 69 s | 97 s |

**Throughput per core.** The second night had 462,000 core-seconds, and four times its quarter had 294,000: **64%, against a target of 85%**. Until the fault, its cores were as busy as the quarter's.
The undisturbed first night had 360,000. That is 94% of the first quarter and 82% of the second, but the builds differ in both comparisons, and in the second also the processors.

## What stands in the way

The quarter's 368 s are 73,600 core-seconds, against 17,900 at the limit. The shares within the worker are from the profiles of ten hosts.

| Part | Of the cores' time | Measurement | What would lower it |
|---|---|---|---|
| Operators, scans and the shuffle's encoding | 58% | 41,000 s in user mode against 9,200 in the roofline. In the worker, the shuffle's writer has 22%, of which symbol tables are 10%, and writing Parquet has 5% | Kernel work in many places; no other function has over 6%. Encoding a dictionary vector's entries once instead of each row would spare a part of the 10% |
| The tunnel | 18% | 8.1 s per GB on 100 hosts, and 10.6 on 400 | A real network card. On 400 hosts, also a stage's maps on fewer workers |
| The hypervisor | 11% | Stolen time | Real machines |
| The kernel, within the worker | 10% | The disks deliver 1.7 TB for scans of about 1 TB (estimated from the decoded size); these hosts read 8 MB ahead | Advising the kernel of the column chunks; worth perhaps 2% |
| Waiting | 3% | | Nothing on 100 hosts |

At 400 hosts the next limit is the leader's event loop. It compares each worker's files with the catalog every 30 to 60 s, and during a night each comparison visits the manifests of all recent jobs, so the cost is workers x new files.
That is harmless at first, but took 45% of a saturated loop with 60,000 extra files. The user's tables have 170 times the bytes, so expect it there. Moving the comparison off the loop, or an index of manifests by worker, would remove it.

Not tested at this size: workers of 48 cores, spilling (nothing spilled), and jobs of more than 70 GB.
