# What the coordinators pay once per job

## Problem

The target is 0.5 ms of coordinator CPU time for each task. That leaves about 4 ms for all that a job of 17 tasks needs once: its submission, plan, log entries,
commit and reports. On 25 hosts of 4 cores with TLS, the three coordinators of 353a5cc7 used 58 ms per job in a warm night of 5,925 jobs.

**The target is missed.** The same night now takes 27 ms per job, of which I estimate that half is paid per job. That is one run. It includes changes to the cost of a task, and not the last two of the table below.

## Method

| Setup | Use |
|---|---|
| *Tiny night*: 20 tenants with the 60 nightly jobs at scale 0.001, partitioned managed tables, 3 tasks per job, 2 real workers, no TLS, so C1. Each night has new tables | Nearly all cost is per job |
| `python -m scaling.large_run --jobs 6000 --workers 2 --worker-cores 4 --keep-leader`, without the ahead-of-time cache | 4 KB of SQL per job, cold JVMs |
| 300 jobs over tables of 120 columns | To find costs that grow with the width. There was no large one |
| async-profiler on all three coordinators of the 25 hosts | The weights with TLS and a real network |

The first three ran on one machine of 32 cores at a load of 35 to 200. Equal runs differ by up to 30% in CPU time, so the gains of small changes are shares of profiles.
All figures are sums over the three coordinators.

| Tiny night, ms per job in one profile | Before | After |
|---|---|---|
| Planning, with the threads that list tables | 7.8 | 4.9 |
| Of that: statistics and splits; parsing; binding | 2.3; 0.7; 1.0 | 0.9; 0.5; 0.6 |
| Raft, with encoding and decoding | 5.5 | 1.7 |
| Applying entries | 1.3 | 0.8 |
| Reading footers | 0.7 | 0.4 |
| Submission | 0.9 | 0.5 |
| History | 0.55 | 0.3 |
| Garbage collection | 1.7 | 1.6 |
| Everything, with the tasks | 25.1 | 15.6 |

## Log entries

An entry costs about 4 ms whatever it contains: two appends, two heartbeats with the commit index, three syncs and the wake-ups of five threads on each node. A proposer had one entry in flight and sent
the next at once, so commands shared entries only when the log was saturated. Below that, a job took up to two: its admission and its commit.

| Option | Verdict |
|---|---|
| A fixed delay | It would slow a single statement, which takes 30 ms |
| A budget of entries per second | A sequence of small statements would exhaust it |
| **An interval in proportion to the running jobs** | Chosen. With N jobs at a rate r, a job takes N / r, so the interval is a fixed share of that. An idle cluster has none |

The first version waited 0.25 ms for each running job, at most 40 ms. At 70 jobs a second, three proposers still make about one entry per job with that. The interval is now 0.5 ms for each, at
most 100 ms, and 16 waiting commands end it. Without that bound, I estimate that it would add a fifth to the duration of jobs that end at 600 a second. Queries and jobs with a positive priority never wait.
No format changes, and the order of commands is the same.

| Build, in alternating runs | Tiny night, ms per job: the second and third night of three runs | `large_run`, ms per job | Its jobs per second |
|---|---|---|---|
| Before | 22.8, 22.7, 27.3, 25.4, 25.9, 27.1 | 23.3, 22.9 | 307, 306 |
| The first interval, and the first five changes below | 18.9, 20.6, 18.2, 20.1, 22.1, 22.4 | | |
| Also the next three | 18.1, 19.5, 22.5, 19.6, 22.0, 22.7 | | |
| All changes, and those to the cost of a task, but no interval | 18.1, 19.6, 24.2, 24.1, 18.4, 19.4 | 18.5, 17.2 | 324, 325 |
| The same with the interval | 15.1, 16.3, 16.7, 17.4, 17.1, 15.6 | 16.8, 16.6 | 372, 374 |

The interval's cost is latency in a busy cluster: up to 100 ms each for a job's admission and its commit. Its own gain is the difference of the last two rows.

## Other changes

The cost is the share of the profile that the change addresses, in ms per job, and so bounds its gain.

| Cost before | Where measured | Change |
|---|---|---|
| 0.9: each job profiled its columns from up to 32 footers | Tiny night | A cache by table version, which is immutable |
| 0.7: each estimate of a filter encoded, hashed and compressed a list of splits | Tiny night | It only counts rows, and for partition columns takes them from the catalog |
| 0.5: each table's splits were planned on another thread | Tiny night | Not for up to four managed tables |
| 0.5: streams in `Lists` and `findColumns`, and the generated `equals` of types | Tiny night | Loops |
| 0.06, and two wake-ups: a virtual thread and a timeout for each plan | Tiny night | One timer watches all planners |
| 0.4: two patterns searched the text, to decide whether to parse it again | `large_run` | One parse serves the checks and the plan |
| 0.16: each stage was encoded again and hashed for sharing | 25 hosts | Only if it scans enough to be shared |
| About 1: patterns and streams in literals, calls, syntax trees, plan texts and column lookups | `large_run` | Loops |
| 0.5: a virtual thread for each cached footer, above 64 files | 25 hosts | Stored files are split on the planner's thread |
| 0.5: five commits of the history a second | 25 hosts | One while many jobs end. A kill can lose a second of this coordinator's copy of the jobs' stages |
| One log entry for each job in `--report-stages` | 25 hosts | A committed job no longer changes, so it is read without a barrier |
| 0.5: TLS handshakes between coordinators | 25 hosts | 24 idle connections instead of 4. Undone unmeasured: after a peer's restart, each stale one fails a Raft request |
| 1.2: a report of all jobs every 1.5 s | 25 hosts | Every 5 s. Not measured again |

`EXPLAIN` gives the same text before and after for the 60 nightly jobs, over partitioned and unpartitioned tables.

## Wrong guesses

- I expected the parser to dominate, since a statement is parsed twice and lexed up to seven times. All parsing is 0.7 ms of a nightly job. With 4 KB of SQL it is 3.5 ms.
- The three changes after the first five have no measurable effect on the tiny night, whose statements have 460 characters.
- I expected the eight planner threads to limit the hosts while they wait for footers. With drivers on all coordinators, the workers' queues had tasks throughout the night, also with one host at 20 Mbit/s.

## Not built

| Option | Reason |
|---|---|
| One plan for jobs that differ in names and literals | A night need not have such jobs, and plans depend on statistics. Only parsing and binding, 1.1 ms, could be shared safely |
| Keeping the submission's syntax tree | Two thirds of the jobs have another driver, and 60,000 trees do not fit the heap |
| A second request for a slow footer | See the last wrong guess |
| Logging a run's texts while the next part is parsed | It would save about 0.25 s of 3.5 s |
| Rewrites that return an unchanged node itself | It would save the repeated estimates, at most 0.3 ms, but several passes compare nodes by identity |

## What stands in the way

- Planning is 4 to 5 ms, and no method has a tenth of it. The largest are ANTLR's prediction, at 0.25 ms, and the encoding of stages, at 0.2 ms. A plan allocates 350 KB.
- With TLS, C2 compiles for 31 ms per job in a first night of 2,400 jobs, and for 11 ms in the fourth. Warm, it plans in 4.6 ms where C1 took 7.8, both before these changes.
- The submission of 5,925 jobs takes 3 to 4 s on the hosts, during which the workers idle. In one local trace, reading and uploading the files took 1 s, parsing and logging them 0.5 s, the order 0.3 s and the seal 0.3 s.
