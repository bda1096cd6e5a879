# Fault testing on real processes

The simulation models the workers and Raft, so it cannot find faults in sockets, disks, Ratis, the JVM
or the launcher. A model that had written none of Willow's code listed the promises, built
`bench/faults` and ran it. It then made the small fixes below itself. The current figures are in
docs/fault-testing.md.

## Promises and their checks

| Promise | Check |
|---|---|
| P1: resident size under the limit; no memory kill | `VmHWM` every 2 s; no node exits by itself; grants within the pool |
| P2: equal to an uninterrupted run | Digest of every exported table, with exact floating-point values; row order under ORDER BY |
| P2: once and atomically; ids are idempotent; snapshot reads; serial order | Three writers repeat ids and mix INSERT with replacement of one table; every read must be linearizable |
| A commit after a cancellation changes nothing | Cancellation races the commit; the answer, the final state and the catalog must agree |
| P3: acknowledged work survives | An acknowledged run is never "not found"; tables from before the first fault are read again at the end |
| P4: jobs finish, and no fault fails one | Every job commits; no watchdog report; any error except "unavailable" fails the test |
| `run` outlives a coordinator | Rounds go through the command line |
| Flipped bits are detected and repaired | Every flip in a stored file must disappear; digests cover spilled and shuffled pages |
| Repair and garbage collection finish | The disks end with as many files as the catalog has, each with 2 or 3 copies |
| A drained worker holds nothing needed | Its disk and another are erased together |
| A script's statements run once and in order, and a failure skips the rest | Each INSERT depends on all earlier ones; every third script divides by zero. As a run and as one request |
| A result survives a worker's death, and is never short | `willow sql` prints the same bytes or exits non-zero. It may fail only while a coordinator has a fault |
| An export is complete if it has `part-00000` | The same rule for `table export`, with each file's checksum. Read again 15 exports later, after any frozen coordinator has resumed |
| A frozen coordinator does not hang a client | `freeze-result`: the client must report it within 60 s |
| A corrupt Raft log heals | `flip-log`: every node must come up again without an operator |
| Every port needs the token and bounds its input | All listening ports of each process are probed |

Not checked on real processes: bits flipped on the network or in memory, full disks, clock skew, five
coordinators, and S3 under faults. The undisturbed round is the oracle, so an error that is the same in
every run passes; `check.py` covers that.

## Design choices

- **Partitions.** Nodes advertise their own ports, so proxies would need product changes. One network
  namespace per node, with blackhole rules on a router, needs only iproute2 and also exercises
  `cluster init` and TLS. It needs root, so `bin/test` uses loopback and has no partitions.
- **Random coordinators.** Each attempt of a request goes to a random coordinator, and clients reach both
  sides of a partition. The real client stays with one coordinator and would have hidden finding 1.
- **Latent corruption.** "Lose a disk only after repair" is undefined while a flipped bit is undetected.
  The harness sets the scrub interval to 5 s and waits for detection. With the default of one day, a
  corrupt copy followed by a lost disk can destroy a file that has two copies.
- **Two kinds of soak.** The first soak (170 faults, 36 minutes) was flat and hid findings 6 and 7: it
  restarted each process about once a minute. Leaks need faults that keep the processes alive.

## Findings

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | Seed 12: a finished run was then reported as running | A follower behind a one-way partition answered from its own state | A log barrier before any "not finished" |
| 2 | Seeds 12 and 13: a flipped bit was never detected | No checksum covered a block's padding. No read uses it | The scrubber verifies the padding |
| 3 | Seeds 10 to 13: 259 to 269 MiB resident on 256 MiB workers with TLS; 242 without | The budget ignored TLS | 24 MiB less pool: 226 to 231 MiB on the same seeds |
| 4 | By reading: `willow sql` waits for ever on a frozen coordinator | Statements have no read timeout, and liveness was probed only before them | Probes continue until the response starts |
| 5 | By reading, then simulated: a commit named a block with no copy | A corruption report was ignored until the catalog listed the block | The driver reruns the task. 24 real flips and erasures had not hit the window |
| 6 | Soak: TLS workers reached 266 MiB after 10 minutes, despite fix 3 | Slow growth to 240 MiB, plus short peaks of 20 MiB that match the compiler's arena limit | 36 MiB for TLS. 8 MiB values still work in the remaining 68 MiB pool |
| 7 | Soak: coordinators grew 140 MiB a minute, to 2.1 GiB | Not the leak that it looked like: about 50 MB were live. The serial collector expands the old generation before it collects | G1. Coordinator CPU for one small night: 20.7, 22.9, 24.0 s before; 21.8, 22.5, 23.3 s after |
| 8 | The first log entry after a leader's death took either 1.3 or 3.4 s, and the first commit up to 6.0 s | A resend that the new leader dropped was followed by a backoff of 2 s | The backoff restarts at 100 ms |

Quarantined blocks were also never deleted when repair chose another worker; they now expire. A flipped
bit in a Raft log stops that coordinator at its next start, and an operator must delete its data.

## Second audit

Spilling of shuffle output, TLS, pool sizing, Raft recovery, results and export were rewritten, so a model
that had written none of them repeated the check and added the clients for scripts, results and exports.

| | Symptom | Cause | Fix |
|---|---|---|---|
| 9 | By reading, then in the first run with six coordinator faults: a script failed halfway with "table does not exist" | A repeated request skipped its finished writes but ran its queries again, after a later statement had dropped their input | A query's error is ignored if a later statement of the request was already submitted |
| 10 | By reading: statement 1 of request `night` had the id `night-1` | It collided with users' numbered ids | `night#1` |
| 11 | `cluster status` on a client's host listed two workers that did not exist | The default settings stood in for a missing file | No settings, no local nodes |
| 12 | A killed coordinator gave only "error: Premature EOF" | The JDK's message | The error says that the response is incomplete |

| Commit | Runs, all without a violation |
|---|---|
| c3ba8d8 | Seeds 2001 to 2020 and 2210, without the new clients |
| 45dd3d6 | 2101 to 2112; separate machines under light load, with three destroyed hosts and a replaced coordinator |
| ac79633 | 2201 to 2203; 2211 (24 faults of coordinators and their disks); 2213 (1 GB workers) |
| f6a6df8 | 2001 to 2020 and separate machines: the figures in docs/fault-testing.md |
| 0612c02 | 2001 to 2020, two at a time on each machine; 2210 |
| 8d56e5f | 2301 to 2305, each with a kill, a freeze and the three partitions, after a late change to heartbeats |

Exports were not checked on separate machines, which had no shared file system. No fault hit the short
time in which an export renames its files.

The first run on separate machines proved little about load: the harness read every row to digest it,
so it could afford only one-day jobs, which took 1 s per night and never spilled. The cluster now hashes
tables above 250,000 rows itself, and the whole night runs.

The ledger's writes pause for up to 40 s after a power loss, which looked like slow recovery. The logs
showed a leader 4 s after the restart. The pause matches the harness's own response timeout, on
connections that nobody closed.

These variations also ended with no violation:

| Variation | Seeds |
|---|---|
| Two clusters at a time on one machine; the largest resident size rises to 247 MiB | 2001 to 2020 |
| `--kinds flip-log --faults 40 --interval 0.5`, scale 0.005 | 2210 |
| `--targets leader coordinator` | 2104 to 2106 |
| `--targets worker --faults 24 --interval 5` | 2107 to 2109 |
| `--kinds drain freeze-result flip-spilled kill --faults 8` | 2110 to 2112 |
| Pushed shuffles: `--workers 6 --worker-cores 1 --set coordinator.push-merge-min-sources=2 --set coordinator.max-task-bytes=4000000` | 2201; 2202 with `--set planner.size-factor=1000` |
| `--worker-cores 4` on the telemetry workload, plus the `events` table that the clients need | 2203 |

## Third audit

Plans moved into the pool, rows became wider, windows were split, jobs began to switch plans, and small
workers got the ahead-of-time cache. A model that had written none of this repeated the check. A night
reaches little of that code, so `generate.py edge_cases` adds jobs that are meant to.

| Further promise | Check |
|---|---|
| A plan lost to a full disk or a flipped bit is sent again | Sixteen plans of 40,000 literals at once, with `flip-spilled` and a spill budget of 400 MB. The logs do not say whether a flip hit a plan; by reading, the driver sends it again after every failed attempt |
| Rows of two large values work on 256 MB | Sort, join and aggregation of 14 MB rows under all faults |
| Split windows and switched plans give the same rows | Digests, with coordinator faults every 3 s and 88 switches |
| A full disk delays jobs and fails none | On separate machines: 500 MB left on every host for 40 s, then no space on a coordinator's host for 45 s |
| Row order under ORDER BY, without a shared file system | A hash of about 250,000 rows of each sorted table, chosen by content, in scan order |
| An acknowledged export is complete and unmixed | `ExportDirectoryTest` interleaves the storage calls of two exports from a seed |

| | Symptom | Cause | Fix |
|---|---|---|---|
| 13 | Two exports to one directory both succeeded, at the first seed | Each checked the directory before it published its marker, and a complete export looked interrupted until its marker was deleted | Each lists the directory after it publishes the marker and after it deletes it. 10,000 interleavings pass |
| 14 | Separate machines: `willow sql` hung for 300 s after a power loss | A power loss closes no connection. The coordinator was back within 10 s, and its new process answered the client's probes | A probe's answer identifies the process. In one power loss during six results, three old clients hung and three new ones reported it after 10 s |
| 15 | On one of two machines a frozen worker added 21, 35 and 20% to the makespan (the other: 15, 10 and 9%) | The start of a run made the run queue exceed 8 threads per processor for under a second. One such sample marked the host as overloaded for 30 s, so detection took 10 to 15 s | A burst of under 3 s is forgotten 3 s later. Same machine: detection after 2.5 to 2.7 s, and 2, 16 and 10%. The runs on 1,000 workers were not repeated |
| 16 | Simulation seeds 8746 and 9209 threw an exception | The worker model, not the product: a driver that did not yet know of its job's end started a task whose map locations had been released. A real worker fails that attempt | The model requires that the job has ended, as it did for a missing stage definition. Another model checked that this is as strict |
| 17 | With `--namespaces` on one machine, three clusters never became ready | The JDK's `SSLStreams` does a reverse lookup of each client, and that machine's resolver is outside the namespaces. With `-Djdk.net.hosts.file` the cluster starts | Not fixed; docs/operations.md states the requirement |

Finding 14 needs a real power loss and a quick restart: a killed process closes its connections, and a
longer outage fails enough probes. TCP keepalive would also detect it, but `HttpURLConnection` does not
expose its socket. The answer includes the coordinator's address, so that another coordinator behind a load
balancer does not look like a restart.

For finding 13, a lock in the Raft log would not fence a frozen coordinator or another cluster, and not every
S3 server has conditional writes. Listing needs neither. Its price is that both exports fail if each sees the
other's marker. Deletions by name remain unfenced, so a repetition now overwrites files where it can.
File names that are unique to an export would close that gap, but the names are documented.

Runs before the last changes to the code, with no violation except finding 14:

| Commit | Runs |
|---|---|
| b522667 | Edge cases: 3101 (all kinds), 3102 (60 `flip-spilled`), 3105 (spill budget). Telemetry: 3103. Night: 3104 |
| 9253ea6 | Separate machines with a power loss, 20 IOPS and the full disks: finding 14 |
| Split windows before they were committed | 3110 and 3111, with `--set planner.size-factor=100` and 70 faults |

Final runs, with no violation except findings 15 and 16:

| Commit | Runs |
|---|---|
| c168464 | Seeds 2001 to 2020; 2100 (flipped bits); five killed leaders; six killed workers, which added 5 to 14%, 8% on average. Separate machines, stopped before the last digests |
| d83e914 | All 48 cases of `CommitCrashTest`; 3201 (edge cases, 15 plan switches), 3202 (telemetry), 2210 (40 `flip-log`) |
| d68fa6f | 10,000 simulation seeds, with and without push merging; the cost of a killed and a frozen worker; separate machines with three concurrent nights. That run reported no task retry, so its faults probably fell between the nights |
| 84d46e6 | Separate machines, with the faults timed to four nights (299 retries): the figures in docs/fault-testing.md. An earlier run with six nights, stopped before a host was destroyed. Seeds 2301 to 2304; 10,000 simulation seeds |

## Measuring the cost of a fault

On one machine the survivors would inherit the dead worker's cores, and a kill would look free.
`recovery_cost.py` gives each worker a fixed CPU quota. Losing 1 of 10 workers at 36% of the run then
costs at least 7%.

Undisturbed makespans on one machine ranged from 49.8 to 61.1 s, so a single pair means little. An earlier
set had +14% for a kill and +22% for a freeze; the undisturbed run after it was itself 20% slower.

Findings 6 and 7 were fixed only in part; resident-size.md continues them.

## The check after continuations, manifests and row changes

A model that wrote none of the code ran these on 10 cores of a busy machine, with four workers of 256 MB. The ledger
only inserts and overwrites, so `faults.run_tables` is new: it compares row changes, partition overwrites and retries
with a serial model. "Random" means `--set worker.checkpoint.random=true`.

| Commit | Seed | Options | Faults | Spilled | Result |
|---|---|---|---|---|---|
| de10cf5 | 7101 | `--ledger iceberg` | 9 | 2 MB | No violation |
| de10cf5 | 7102 | `--namespaces` | 12 | 17 MB | No violation |
| de10cf5 | 7201 | `run_tables`, random | 8 | | Stopped by finding 21 |
| de10cf5 | 7202 | `run_tables` | 24 | | No violation |
| fc3c759 | 7111 | `--namespaces`, 17 jobs at scale 0.15 | 12 | 2.0 GB | No violation |
| fc3c759 | 7112 | `--ledger directory` | 18 | 42 MB | No violation |
| fc3c759 | 7114 | `--ledger iceberg`, scale 0.15, random, size factor 100, drains | 7 | 7.3 GB | Stopped by finding 21 |
| fc3c759 | 7115 | `edge_cases` at scale 0.05, random | 9 | 9.0 GB | No violation, but also no task retry |
| fc3c759 | 7213 | `run_tables`, random | 24 | | No violation |
| 2ec34e4 | 7117 | `--ledger iceberg`, random, drains | 12 | 80 MB | No violation |
| 2ec34e4 | 7216 | `run_tables` | 12 | | No violation |
| 317f371 | 7218 | `run_tables` | 6 | | No violation |

Every `faults.run` had `--check-storage`. The largest resident size was 234 MiB. Without faults, these held on 2ec34e4:
20 forms of a read behind a slow writer of one partition; queries, jobs and exports beside overwrites and expiry; the
row order after compaction; a retry after a timeout; three simultaneous exports; row changes with 8 MB values and with
1,500 partitions.

| # | Finding | Cause | Outcome |
|---|---|---|---|
| 18 | The first `cluster up` took about 110 s instead of the documented 30 s | A range join did not index a bound with `%`, so one training job compared 3.6 billion pairs | Fixed; 47 s on the busy machine |
| 19 | `a.k = b.k AND b.x BETWEEN a.v AND a.v + 3` overflows for a row whose key has no match, but only with 32 or more build rows per key | The sorted range join computes the bounds of all rows, and the hash join only those of matches | Fixed. NULL on overflow would hide real errors, so the row becomes a candidate for every row of its key |
| 20 | A job that reads ``parquet.`path` `` does not wait for an earlier `INSERT`, in another file, into the table at that path, and misses its rows | Jobs are ordered by name | Not fixed; docs/fault-tolerance.md states it |
| 21 | `cluster undrain` exited 1 while another fault had killed all coordinators | The harness does not repeat the command | `run_tables` now does. In `faults.run`, `drain` and `kill-many` cannot be combined. The records of both runs had no other violation |

Not run: S3 under faults, power losses, separate machines, a soak, queue shares, and another engine writing to an Iceberg
table during faults. The harness compares a night with Willow's own undisturbed run, so it cannot see an answer that is always wrong.

Changes to existing tests since 35ed558 lower no timeout, seed count or fault count. These checked less than before, until [the next audit](fault-audit.md#weakened-tests):

- `downloads.py` compares rows instead of file bytes, and accepts any unreadable directory after a failed export; it required the marker.
- `resources.py` omits `history.mv` from the soak's disk growth.
- The random queries and `rewritten-queries.sql` hide an unknown `IN` and a rollup over no rows, where DuckDB and Spark differ.
- The test of `approx_count_distinct` has random longs instead of consecutive integers.
- The row size test of `MemoryLimitsTest` repeats a value 12 times instead of twice, because the old job now commits.
- `TextFilesTest` no longer expects a refusal of an empty CSV file or of the header `a,A`.
