# A thousand workers

## Setup

1,001 workers x 256 MB, with TLS and cgroup limits, on 13 VMs of 8 cores, and 3 coordinators on VMs of
their own. Each worker therefore had a tenth of a core. The workload was `bench/generate.py nightly
--scale 0.05 --nights 100`: 6,000 jobs. The check was that of `bench/scale.py`, split over three hosts.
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

## Weak scaling

One worker x 8 cores x 8 GB per VM, TLS, one coordinator on the first VM, and 30 nightly jobs at scale 0.2
per host. Outputs were not checked.

| Hosts | Cold | Three warm runs |
|---|---|---|
| 2 | 23.8 s | 10.8, 11.0, 11.2 s |
| 12 | 26.1 s | 15.8, 14.6, 14.1 s |

The efficiency of the warm medians is 76%, against a target of 80% at 16 hosts. With 12 hosts 92% of the
shuffle crosses the network instead of 50%, and repair writes a third copy of every table. System time rose
from about 17% to about 22% of the cores. The network and disk limits were not measured.

## An idle worker

0.69% of a core at first, 5 to 25 s after its start; now 0.44% and 0.38% in the second minute. Part of
the difference is the C1 compiler finishing. The transport's timeout check cost 0.1% on a virtual thread and
0.01% on a platform thread.
