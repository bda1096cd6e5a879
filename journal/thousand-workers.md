# A thousand workers

## The first runs

1,001 workers x 256 MB, with TLS and cgroup limits, on 13 VMs of 8 cores, and 3 coordinators on VMs of
their own. Each worker therefore had a tenth of a core. The workload was `bench/generate.py nightly
--scale 0.05 --nights 100`: 6,000 jobs. The check was that of `bench/scaling/scale.py`, split over three hosts.
All workers joined within 37 s. The three runs followed each other on the same processes, once each.

| Run | Makespan | Attempts | Of which retries | Outputs |
|---|---|---|---|---|
| Cold JVMs | 399 s | 106,410 | 17,243 | 6,000 match |
| Second | 221 s | 101,127 | 11,900 | Not checked |
| Third: at 60 s a host with 77 workers is destroyed, the leader is killed for 60 s and 50 workers freeze for 60 s | 207 s | 97,387 | 11,738 | 6,000 match |

The run with faults was the fastest, presumably because the JVMs were still warming up during the second.
So these runs show that the faults are survived, but do not isolate their cost. The last 17 s of the first
check overlapped the second run, which replaced the same tables.

No worker ran out of memory and no watchdog reported. The peak resident size was 253 MB, apart from six
workers with a profiler attached (277 MB). Every worker spilled, 88 GB in the first run, but only 54
paused a task.

In the cold run a worker spent 29% of its CPU compiling and 22% in TLS, and 1% in libzstd. A thousand JVMs
on 104 cores measure warm-up more than the engine.

## Overloaded workers were taken for dead

Each coordinator suspected about 900 workers in the first minute, and about 150 in the second run. Each
suspicion discards the worker's map outputs, which probably explains most of the retries.

The heartbeat had a platform thread, but the channel's writer was a virtual thread, which waited for a
carrier behind TLS handshakes. The per-worker adaptive timeout did not help, because it learns only from a
gap that has already caused a suspicion.

Two changes followed. They were tried with 77 workers on one such VM for 100 s from a cold start, not with
a thousand:

| Change | Result |
|---|---|
| None | At least 55 attempts failed on lost input |
| The writer is a platform thread | No such log message occurred more than 4 times |
| Also, when a tenth of the workers (at least 8) were recently late, all get the longest timeout | No suspicion |

Two more changes came from reading the code with these numbers in mind, without a measurement. One
`AbortTransfers` message now names all unresponsive workers, where 50 frozen workers caused 50,000 messages
a second from each coordinator. And inbound connections are bounded by the heap, because all tasks of a
large stage may fetch one broadcast input at once.

## Weak scaling at first

One worker x 8 cores x 8 GB per VM, TLS, one coordinator on the first VM, and 30 nightly jobs at scale 0.2
per host. Outputs were not checked.

| Hosts | Cold | Three warm runs |
|---|---|---|
| 2 | 23.8 s | 10.8, 11.0, 11.2 s |
| 12 | 26.1 s | 15.8, 14.6, 14.1 s |

The efficiency of the warm medians is 76%, against a target of 80% at 16 hosts. With 12 hosts 92% of the
shuffle crosses the network instead of 50%, and repair writes a third copy of every table. System time rose
from about 17% to about 22% of the cores. The network and disk limits were not measured.

## Second attempt

1,005 workers x 1 core on 15 VMs, the same 6,000 jobs at scale 0.05, cold JVMs, after [TLS](tls.md),
[job affinity](job-affinity.md) and other work on the engine: 218 s, and 7.4% of the attempts were retries or
speculative. Outputs were not checked.

Coordinators still suspected workers over 160 times, most of them in the first two seconds of load. Both
adaptive rules need a late heartbeat first. A host's run queue, here 340 threads for 8 processors, shows overload
at once, so workers now report it and everyone on that host gets the longest timeout. Such hosts also get no
speculative attempts, because an idle worker there has no idle core. A fetch that times out is repeated twice.

These were measured only together, with four times the data and four cores per worker, so about 500 runnable
threads per host. The two coordinators whose logs I kept suspected a worker 7 times during the run, and 0.75% of the
attempts were retries. What remains are hot spots: one worker with 2% of a core is the source for hundreds of
readers, and each needs a handshake.

## Making half of the workers pause

The scale test should exercise pauses, but the engine has learned to avoid them. Release 0.1.0 paused tasks on 63 of
80 workers at scale 0.1. Admission now predicts memory, and the second attempt above had no pause at all. With six
jobs per worker, one run each:

| Scale | Cores | Variation | Workers that paused |
|---|---|---|---|
| 0.05 to 0.1 | 1 to 4 | None; a hot key with 50% of the rows; pools of 28 to 56 MB | 0 to 2 of 20 |
| 0.05 to 0.1 | 1 to 4 | Predictions at 1% of their value | 0 to 4 of 20 |
| 0.05 | 1 to 4 | A random memory budget every 5 s (commit 21d4e1f) | 0 to 1 of 20 |
| 0.05 | 4 | One night in 14 at scale 1 (commit a7b9675); stopped with 2 jobs left | 43 of 134 |
| 0.2 | 2 | None | 5 of 20 |
| 0.2 | 4 | None | 13 of 20 |
| 0.2 | 4 | None | 451 of 1,005 |
| 0.2 | 4 | The run with faults, which destroys 67 workers | 489 of 938 |
| 0.2 | 4 | That cluster after 1,800 further jobs | 514 of 938 |

Smaller pools and budgets were wrong guesses: they make tasks shrink. A pause needs more admitted tasks than the
target concurrency, two of which are short at once. I chose the last configuration from the sample of 20, with too
little margin. Larger data did not fit the VMs' 22 GB of free disk.

More hosts give more disk for about the same core-hours. These later runs used six jobs per worker too. Builds, slots
and TLS differ between the rows, so they do not isolate one cause.

| Scale | Workers per host | Cores | Slots | TLS | Workers that spilled and paused |
|---|---|---|---|---|---|
| 0.2 | 67 | 4 | 12 | No | 19 of 67 |
| 0.3 | 67 | 4 | 12 | No | 33 of 67 |
| 0.3 | 40 | 4 | 16 | Yes | 38 of 40 |
| 0.3 | 40 | 8 | 16 | Yes | 40 of 40, but 251 MiB resident |
| 0.3 | 40 | 4 | 16 | Yes | 708 of 1,000 |

Nearly all pauses come in the second half of a run, when the large jobs remain. The run of 1,000 had no retry.

## Reading a job's status

The status of a running job asks its workers why tasks wait, and took 526 ms because some overloaded worker always
missed the 500 ms timeout. It now waits 100 ms and uses each late worker's previous reply, for up to 5 s. For 21 jobs
on the busy cluster of 1,000 the median was 123 ms and the maximum 319 ms.

## A saturated link

Two hosts, each capped at 49 MB/s, shuffle 470 MB each way, which takes at least 9.6 s.

| Socket buffers | Whole job, first run cold |
|---|---|
| Sized by the kernel | 16.6, 27.9, 19.1, 13.5 s; 105 retries in the third |
| 128 KB | 15.0, 12.5, 11.4 s |

With either, the link is full for nine seconds. Self-tuned windows then left it idle for up to 15 s, which I take
to be retransmission timeouts after the queue overflowed. Buffers between hosts are now fixed on every worker.

## An idle worker

0.69% of a core at first, 5 to 25 s after its start; then 0.44% and 0.38% in the second minute. Part of
the difference is the C1 compiler finishing. The transport's timeout check cost 0.1% on a virtual thread and
0.01% on a platform thread.

Sampling the resident size later raised it to 2.2% on a worker near its limit. Sampling once a second while idle
gave 0.55 to 0.70% on a fresh worker. A heartbeat every 4 s after 30 idle seconds, with keepalives every 5 s
instead of 3, gave 0.26 to 0.32% on the first kind.

That change had a bug: any other message from the worker cancelled its announced delay. It probably caused 61
suspicions on the idle cluster of 1,005 workers. The fix has a unit test and was not run at that scale.
