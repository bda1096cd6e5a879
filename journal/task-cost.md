# The coordinators' CPU time per task

## Problem

On 400 hosts of 48 cores, tasks of one second are 19,200 starts a second. The targets are 0.5 ms of coordinator CPU time per task, everything
included, 90% of the cores busy, and at most 5 s of idle workers in a failover.

## Method

| Setup | What it shows |
|---|---|
| *Wide*: `bin/bench control-plane cores`, 400 stub hosts of 48 cores, TLS, nightly jobs of 60 to 170 tasks over attached files | The cost of a task |
| *Small*: `bin/bench control-plane night`, 25 stubs, TLS, four nights of 3,000 jobs of 15 tasks on one cluster. Compared builds ran at the same time | The warm-up |
| async-profiler's stacks from a night on 25 real hosts | The weight of each part with managed tables |

The stubs and three coordinators shared 32 cores with other work, at a load of 25 to 370. So CPU times are comparable, and wall times hardly.
The stubs read no stored files, and send smaller heartbeats than real workers.

## Result

Wide, three alternating runs of 70 s. The later build also has the other changes of the same days, such as those to planning and admission.

| Build | Busy cores after the first 10 s | CPU per task then, ms | With the first 10 s |
|---|---|---|---|
| 353a5cc7 | 25%, 42%, 50% | 1.28, 1.10, 1.05 | 1.44, 1.23, 1.13 |
| After | 90%, 94%, 100% | 0.29, 0.30, 0.32 | 0.36, 0.36, 0.37 |

The worst 10 s had 84%. The busy share followed the machine's load. Each coordinator used about two cores.

**The target is missed for small jobs.** The night on 25 real hosts has 7 tasks per job. Its three coordinators used 162 CPU seconds, against 342 at
353a5cc7: 27 ms per job, or 3.7 ms per task. That build may predate the last two rows of the next table. The end of this file says where that time goes.

## Changes

| Change | Own gain | Measured on |
|---|---|---|
| One selector thread for all workers (`ChannelMultiplexer`), instead of two virtual threads for each, the poller and a flusher | Those threads fell from 39% of the samples to 23%. Both figures include Raft's virtual threads | Wide |
| A job starts tasks while its group has a free slot. Before, it had to match one sampled worker | Choosing the job was half of the loop. With the next three rows, the cost fell from 0.8 to 0.4 ms per task; not isolated | Wide |
| C2 compiles the coordinator; see below | 41.8 to 32.4 ms per job, as the sum of nights 3 and 4 | Small |
| The young generation takes the free heap, up to an eighth of the maximum | Not isolated | |
| Array components, cached variants and shorter varint code in the record codec | Not isolated; the codec was 8% | Real hosts |
| A round of placement examines a waiting job once, and the next round pauses in proportion to their number | Choosing the job fell from 12% of the samples to 2% | Wide |
| Adjacent tasks share a decoded page of splits, and an unchanged job stays in the queue | Not isolated; at most 2% | Real hosts |

No change touches the wire format.

## The ahead-of-time cache disabled C2

The cache is recorded on a cluster without TLS, whose coordinators run C1 alone. JDK 25 replays the recorded tier of each method, and tier 1 is final.
So on a cluster with TLS, 7,392 methods stayed in C1 code forever, `HashMap.getNode` among them (`jcmd PID Compiler.codelist`). C2 got only
what the training had not run, such as the ciphers.

Small, in ms per job of all three coordinators. Only the rows between two rules ran at the same time, and each is one run.

| Setup | Night 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Tier 1 replayed, as before | 44.8 | 29.4 | 26.3 | 25.6 |
| No replay | 48.5 | 30.7 | 26.5 | 25.5 |
| Recorded with C2 | 47.5 | 27.3 | 25.4 | 25.1 |
| --- | | | | |
| C1 alone | 38.8 | 27.3 | 26.5 | 27.1 |
| C2 for the ciphers alone, by a compiler directive | 52.2 | 27.9 | 30.1 | 26.8 |
| Recorded with C2, little inlining | 53.6 | 28.9 | 24.6 | 22.0 |
| --- | | | | |
| Tier 1 replayed, fixed young generation | 39.4 | 25.6 | 22.4 | 19.4 |
| Recorded with C2, growing young generation | 43.2 | 23.1 | 22.0 | 18.4 |
| The same, little inlining | 44.6 | 21.6 | 17.5 | 14.9 |
| --- | | | | |
| The same again | 33.6 | 21.1 | 16.9 | 15.6 |
| **No replay, growing young generation, little inlining** | 34.2 | 20.2 | 16.4 | 15.8 |

I expected C2 alone to be a large gain. It was none: the profile is so flat that the compiler still took a quarter of the CPU time after 6,000 jobs. It pays
once its compilations are small. The first night costs up to 13% more than before.

Recording with C2 (commit eadf3f4e) made the cache and each coordinator's resident size 8 MB larger, also without TLS, and so did recording at tier 2.
Without the replay, clusters without TLS keep their flags and their cache.

## The collector

Wide, one run each. The runs also differ in other changes.

| Flags | Collector's share | Peak resident size, GB |
|---|---|---|
| Young generation of 48 MB, as before | 8%, at a third to two thirds of the task rate | 0.8 to 1.1 |
| Up to 512 MB, `GCTimeRatio=12` | 16%: the adaptive threshold marks continuously | 1.3 |
| Up to 256 MB, `GCTimeRatio=12`, a fixed threshold, with a failover | 12% | 2.4: expanding never shortens the pauses |
| **Up to 256 MB, `GCTimeRatio=1`, a fixed threshold** | 11% | 0.9 to 1.2 |
| A heap of 4 GB, which selects ZGC and has no cache | Not profiled; 0.27 to 0.48 ms per task, and 40 s to fill the cores | 4.6 |

## Failover

1,000 stubs of one core, tasks of 300 ms, and the leader killed after 40 s. One run each.

| Build | Idle time of the workers | From the election until the started jobs were adopted |
|---|---|---|
| 353a5cc7 | 6.3 s | 10 s |
| After | Under 0.1 s | 2 s |

On 25 real hosts, the idle share did not change when the leader was killed. The tasks that wait on the workers and the other coordinators' jobs cover the adoption.
With 400 stubs of 48 cores, adopting 1,366 jobs took 6 s.

Every job still asks every worker. I planned one question per worker, which needs a new feature level. But the questions of one round now share a frame, and the
workers no longer idle. Planning was 15 to 20% of a failover's profile, and no step of the adoption was among the loop's costs above 1.5%.

## Wrong measure

My first benchmark counted the tasks that the stubs were executing. It showed 100% at 11,800 starts a second, because a late timer lengthens a task. It now sums the
drawn durations of the finished tasks.

## What is left

On 25 real hosts, before the change of the compiler, a follower's time was spread widely:

| Part | Share |
|---|---|
| Planning | 22% |
| Raft's threads, and the virtual threads that serve Raft and read footers | 23% |
| Starting tasks and handling their results | 12% |
| Applying the log | 5% |
| Worker connections | 8% |
| Collector and compilers | 16% |
| History | 3% |

So about a fifth is paid per task, and 0.5 ms per task would leave a job of 7 tasks 3.5 ms for its plan and its log entries on three coordinators.
A stage's tasks are still sent one `StartTasks` each, and the codec still reads fields by reflection; both are a few percent.
