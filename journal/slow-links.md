# Hosts that are slow but alive

## Problem

With one of 25 hosts limited to 20 Mbit/s, 99% of a night's jobs finished as early as before, but the last took 40 s longer. The host sent its heartbeats, so it kept
getting tasks, and its shuffle output was read at 2.5 MB/s by all jobs together. Speculation does not help: the duplicate of a reader reads from the same host.

## Detection

Workers sample their outgoing data connections twice a second, and report those that were blocked for 80% of the time, with their rate. The coordinator blames the host that such transfers have in common.

| Could be mistaken for a slow link | Why it is not |
|---|---|
| The other end is slow | One link blames nobody; it takes three peers at the same time |
| A host serves hundreds of readers | Their rates add up to more than 16 MB/s |
| A replica syncs to a slow disk | A read counts only while it receives bytes |
| A pause, or an overloaded host | The host is silent, or reports its run queue |
| The whole network is slow | Other hosts stall among themselves too |

**The first version blamed healthy hosts.** In a cold night on 25 real hosts it avoided two, which idled 8% of the cores for a minute, and later nights lost up to 15%.
My first guess was TLS before it is compiled. But the hosts came in pairs, so one link stalled, and a brief stall with any second peer completed the evidence against both ends. The time also doubled for each further host.
Now the peers must wait at the same time, and each host has its own time. The host must also wait for its peers, which one with a slow processor or disk does not. The time in the cipher is not counted as waiting, and a worker reports nothing
while a new virtual thread takes 100 ms to start. The price is that a slow host without tasks of its own is not noticed.

## Response

| Option | Verdict |
|---|---|
| Suspect the worker, as if it were silent | Its files would count as missing, be repaired, and be unreadable as a last copy |
| Abort its transfers all the time, so that the rules for a partition apply | The same for reads of a last copy |
| Drain it | A drain copies the outputs over the slow link |
| **Leave it out of the topology, and repeat its attempts and shuffle output once** | Chosen. Commits and the catalog are unaffected |
| Probe the link before the host returns | Not built. A relapse stalls some tasks for about 4 s, after 30 s, 60 s and so on |

Each coordinator decides by itself from the same reports, and nothing is replicated.

## Results

`scaling.tenant_night` with 227 jobs on seven network namespaces with one core each, TLS and three racks, on a busy machine. `tc` limits one to 20 Mbit/s each way, 6 s after the night's command starts.
Its core is not needed elsewhere, so losing it costs less than on real hosts. The first night of each cluster is left out.

| Build | Undisturbed, s | With the slow link, s |
|---|---|---|
| Before | 21.4, 14.3 | 43.0 |
| The first version | 18.3, 16.8, 16.9 | 18.9, 21.6 |
| The stricter detection | 21.3, a first night | 23.6 |

The first version avoided the host after 3 to 4 s and repeated 52 to 59 attempts; its last night's outputs match DuckDB's. On 25 real hosts it took 82.7 s against 75.9 s undisturbed.
The stricter detection took 16 s here, since three of six peers with one core each rarely wait at the same time.
On [25 real hosts](many-small-jobs.md#faults) it took 10 to 18 s, and the night 77.4 s against 73.1 s.
