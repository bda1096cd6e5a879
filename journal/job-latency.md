# The fixed cost of a job

## Problem

A small job's p50 had gone from 48 ms at 35ed558 to 56 ms, and coordinators used 15 to 35% more CPU time per job. The history
store was the suspect.

## Method

Virtual machines of 8 cores with 3 coordinators and 2 workers x 4 cores. Their speed drifted by up to 2x within minutes, so
builds run side by side and take turns for each statement; figures of different tables are not comparable. JDK 25's method
tracing (`jcmd PID JFR.start +jdk.MethodTrace#filter=Class::method;...`) on all five processes gives one timeline without
changing the code.

`CREATE TABLE AS SELECT 1` took 40 ms: 11.5 for two log entries before admission (a barrier and the submission), 3 for the admission's
entry, 3 for planning, 10 for the task and its second copy, 5 for the commit, and the rest in HTTP. Each layout was one more entry.
A TPC-DS query of 455 ms spent 100 ms before its first task, 25 between stages and 20 after its last task.

**Wrong guess: the history store.** It had 3.5% of the coordinators' CPU time. Raft had about 60%, at 10 to 15 ms per entry over the three
processes. And every step was slow without a hot spot: 0.8 ms to parse `SELECT 1`, 0.5 ms to apply an entry. That code was
interpreted. A method that runs once per job reaches HotSpot's threshold after 200 jobs, and the ahead-of-time cache holds no machine code.
So the regression was simply more code per job.

## Changes

| Change | Effect by itself |
|---|---|
| Two entries per job instead of four plus one per stage, and concurrent listing of a job's tables | Small job 94.9 to 82.0 ms (35ed558: 85.8); 27 TPC-DS queries 394 to 369 ms (402), with 30% less coordinator CPU time |
| The first coordinator wins the first election, so a client's requests are not forwarded | About 1.5 ms per entry in the traces |
| Coordinators compile a method after 10 calls | Small job 56.7 and 52.8 to 34.1 ms, `SELECT 1` 15.2 and 12.1 to 10.4 ms, for 10 to 20 MB of resident size |
| The ahead-of-time cache is also trained on a directory table and a report | 754 instead of 1,128 classes are loaded outside it for 12 TPC-DS queries; not timed |

- The barrier made views and locations current. Now a submission names the next job id that it saw, and is ignored if a later job writes one
  of its names. Only then is it ordered again, with the two entries that it always took.
- The submitter also proposes the admission, which applies only to a single job with at most 64 unfinished ones. Larger runs need the leader's order.
- A layout waits up to 0.5 s for another entry. A failover discards the output of a stage whose layout is not logged, so at most that much of a stage is repeated.

## Result

Side by side with 35ed558, on two machines. The TPC rows include the planner's and the operators' changes of the same period.

| Measure | 35ed558 | After |
|---|---|---|
| Small job at p50, ms, six runs | 65, 43, 54, 92, 61, 69 | 41, 30, 37, 69, 44, 49 |
| Its CPU time on the coordinators, ms | 144, 99, 124, 227, 143, 158 | 79, 58, 70, 134, 87, 92 |
| `CREATE TABLE AS SELECT 1`, ms | 20, 21, 27, 42, 27, 31 | 17, 18, 23, 36, 24, 28 |
| `willow sql "SELECT 1"`, s | 0.38, 0.30, 0.46, 0.71, 0.51, 0.43 | 0.33, 0.30, 0.43, 0.63, 0.45, 0.43 |
| Export of 20 million rows, s | 0.41, 0.28, 0.42, 0.59, 0.42, 0.45 | 0.51, 0.39, 0.52, 0.78, 0.66, 0.61 |
| 27 TPC-DS queries; TPC-H; geometric means, ms, one run | 409; 791 | 318; 529 |

The first job on a new cluster is slower than at 35ed558: 0.5 to 1.0 s against 0.44 to 0.64.

## Not kept

| Option | Result |
|---|---|
| A shorter first election timeout for the first coordinator | No effect; the others now refuse to campaign for 1.5 s |
| `-Xcomp` on coordinators | Small job 45.5 ms, and the first one 825 instead of 460 |
| C2 on coordinators | 53.2 ms: no code is hot enough |
| A threshold of 2 instead of 10 | Within the noise |
| A threshold of 16 on workers | TPC-DS 484 against 496 ms, small job 118 against 114: within the noise, and the code cache of small workers is tight |
| Tasks of at least 1 MB or 250 KB instead of 4 MB, to fill idle cores | TPC-DS 480 and 464 against 469 ms |
| Listing tables on virtual threads | A long listing holds a carrier that heartbeats and Raft need |

## The command line and exports

Of the 0.51 s of an export of 20 million rows, 0.39 s pass before the request, 0.07 in tasks and 0.025 in the commit. 35ed558 copied the stored
files through a coordinator. An export now decodes and encodes them on the workers, which also gives old files today's timestamp annotation. Copying
files whose footers already match was not built.

picocli takes about 0.17 s of each command. Its classes are of version 49, which the JVM leaves out of class archives.

| Option, on a busy machine | User CPU time of `willow sql "SELECT 1"`, s |
|---|---|
| The dynamic class archive (kept) | 0.60 to 0.68 |
| A static archive; an ahead-of-time cache | 0.59; 0.69 to 0.77 |
| No bytecode verification | 0.61, 0.65 |
| picocli rewritten to version 52 at build time, with either archive | 0.57, 0.58 |

## What is left

A stage costs about 4 ms on these machines: eight thread wake-ups between the driver and the task, and decoding the plan. The telemetry night has no
idle gap to remove after its first second: its workers use 85 to 89% of the cores' time.
