# Runs of 60,000 jobs

## Problem

20,000 jobs of 4 KB exceeded the request limit of 64 MB. Behind that were a log entry of 7 MB, 25,000 unfinished jobs, 134 million characters on
every heap, and turns of the event loop that grew with the run.

## Where the text goes

| Option | Verdict |
|---|---|
| One streamed request to a temporary file | No new endpoint, but a failure repeats everything, and proxies limit bodies |
| Parts on the receiving coordinator's disk | Behind a load balancer, no coordinator has all of them |
| **Parts through the log** | Chosen. The text is logged twice, as files and as jobs, compressed |

| Option for the snapshots | Verdict |
|---|---|
| Text inside the snapshot | Every snapshot of a night would copy it |
| Ratis's snapshots of several files | The repair of a damaged directory and the mirror assume one file |
| **Attachments: files by hash, which a snapshot lists** | Chosen. The leader sends the missing ones before the snapshot. The [catalog's store](catalog-store.md) uses them too |

The state machine puts a job's text back when it admits the job, so drivers, commit ids and retries are unchanged. Each text is deflated
alone, which makes that one short read.

Raising the limit on unfinished jobs would change the replay of released logs. Sealed runs have a limit and a retention category of their own
instead, which also keeps a large run from locking out queries.

## Turns of the event loop

| Option | Verdict |
|---|---|
| Queue the jobs with several entries | Another run could be ordered between them, and overtake jobs that are not yet queued |
| Build the locks off the loop, and merge them | The merge alone is a long turn |
| **Apply one entry in steps, each leaving a valid state** | Chosen. It also covers cancellations, skipped dependents and the compression of a finished run |

Reports and a new leader's search for ready jobs take pages. The command line polled a report of all jobs each second; it now waits in
proportion to their number.

## CPU time

`python -m scaling.large_run`, with all five nodes and the client on 4 cores of a machine at a load of 60 to 90, single runs. All rows were right.
Turns cannot be judged there, since the nodes wait for cores: 1,368 of the last run exceeded 50 ms.

| Build | Jobs | Leader killed | Jobs per second | Coordinator CPU per job, ms |
|---|---|---|---|---|
| Uploads and steps, with a profiler | 15,000 | Yes | 104 | 22.8 |
| The same with C2 | 30,000 | No | 126 | 19.5, of which 5.5 compile |
| C1; a footer in one call, comparisons before folding, the catalog's store; no profiler | 30,000 | Yes | 119 | 20.0 |
| The same | 60,000 | Yes | 119 | 19.7 |

The targets of 500 jobs per second, 10 ms and no turn above 50 ms are not met by these runs. The submission and the final report took 101 of the last
run's 503 s. Uploading, reading and logging the parts happen one after another, so more cores shorten only their parsing; they should overlap.

The profile is flat. With C2, per job: planning 4.0 ms, RPC and footers 3.0, the event loop 2.2, Raft and the collector 2.0, submission 1.2. Each statement is
lexed six times and parsed twice. Leads, best first:

1. Plan a statement once for all the jobs that differ only in literals.
2. Return a written file's footer summary with the task's result, instead of opening a connection for it.
3. Compile on one coordinator only: the leader shards above 64 running jobs, so three JVMs compile the planner.

One turn remains long on any machine: a restarted coordinator restores its snapshot in 2.9 s at 60,000 jobs, before it serves.

## On 32 idle cores

One run each of `scaling.large_run` at 007a49e4, before the catalog store, with a killed leader. All 2,000 tables had the right rows.

| Coordinators' compiler | Jobs per second | Coordinator CPU per job | Turns above 50 ms | Slowest turn | Submission and report |
|---|---|---|---|---|---|
| C1, the default | 445 | 23.8 ms | 9 | 1,044 ms | 43 of 135 s |
| C1 and C2 | 489 | 22.9 ms | 3 | 833 ms | 38 of 123 s |

The host was less contended in the second run, so it shows no gain from C2, and the default stays.

## After the work on the event loop

`python -m scaling.large_run --jobs 42000` on 32 idle cores, with a killed leader, three alternating runs. The full 60,000 jobs did not fit the time on that machine.
All 1,400 tables had the right rows in every run. This machine was slower than the one above, so only these two rows compare.

| Build | Jobs per second | Coordinator CPU per job, ms | Turns above 50 ms | Slowest turn, ms | Submission and report, s |
|---|---|---|---|---|---|
| 353a5cc7 | 303, 334, 321 | 22.7, 21.1, 21.6 | 2, 2, 3 | 927, 821, 827 | 29.3, 28.5, 29.5 |
| 8bdf862b | 454, 461, 463 | 23.6, 23.4, 23.5 | 12, 9, 9 | 777, 707, 596 | 21.6, 24.4, 21.2 |

The rate rose by 44%, and all three targets are still missed. The second build also has other changes, such as those of the admission and the coordinators' heap.

| Change | Effect |
|---|---|
| Four uploads at a time, and up to eight decoded ahead of the parser | The submission and the report take 7 s less. What remains is mostly parsing, at 3 ms of CPU time per job |
| [Less work on the loop, and drivers on all coordinators above 51 jobs a second](coordinator-cpu.md) | The jobs take 69 s instead of 103, which is 610 a second with the failover. Not timed separately |

Sharding probably causes the higher CPU time, since three planners warm up, and the further slow turns, which are a driver's. I kept it for the rate. The slowest turn is
in the Raft bridge; as above, that should be the restarted coordinator's restore, before it drives a job.

I tried C2 with a young generation of 256 MB, on a busy machine with 30,000 jobs. The three compilers took 36% of 25 ms per job, which cancels the faster code within one run.
Planning and parsing are half of the CPU time, with no single hot method, so 10 ms needs the first lead above: one plan for all the jobs that differ only in literals.
