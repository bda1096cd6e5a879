# Packing jobs by their shuffle output

## Problem

With spilling limited to 20 MB/s per core, `elastic` was slower than `peak`, and both spilled the same bytes. The night's
shuffles add up to 5.8 GB and it spilled 6.4 GB, so practically everything went through the disks, and the makespan was
just that traffic divided by the bandwidth. Only seven jobs have more output than the pools hold.

## Method

Nightly at scale 0.5, seed 21, on 2 workers x 4 cores x 512 MB, with `worker.spill.bytes-per-second=80000000`. The pools
are 728 MB; with 3 GB workers the grants alone peak at 2.5 GB. The machine ran two to four times more threads than it
has cores, so only runs marked *reserved* had 8 cores to themselves. All are single runs, and a learning run had the same
seed. One run, during which a worker was killed twice, was compared with DuckDB: all 60 outputs matched.

## Steps

| Build, second night | Spilled, GB | Seconds |
|---|---|---|
| Before | 6.43 | 79 |
| With `free`, `admit`, and smaller readers | 2.98 | 53 |
| And a fair share that excludes retained pages | 2.66 | 59 |
| And `passes`, scans sized by output, and the shuffle's new compression | 1.88, 1.90 | 56, 49 (reserved) |
| And compression for 30 s after a spill | 1.59, 1.59 | 54, 48 (reserved) |

Each mechanism by itself, in the last build, with a cold JVM and no history. The times are too noisy to compare.

| `scheduler.packing` | Spilled, GB | Seconds |
|---|---|---|
| None | 4.10 | 84 |
| `free` | 3.56 | 84 |
| `size` | 2.89 | 77 |
| `admit` | 3.36 | 97 |
| `passes` | 3.66 | 91 |
| All | 1.88 | 83 |

## Against the targets, on reserved cores

| | Seconds | Spilled, GB | CPU seconds |
|---|---|---|---|
| `elastic`, 3 GB workers | 33.0, 30.0 | 0 | 254, 229 |
| `elastic` | 53.8, 48.4 | 1.59 | 325, 303 |
| `peak`, cold JVM | 87.0 | 6.10 | 313 |
| `peak` with partitions at 40%, cold JVM | 92.1 | 5.99 | 381 |
| `elastic` on an unthrottled disk, cold JVM | 42.4 | 2.40 | 316 |
| The same without packing | 44.1 | 3.28 | 321 |

A quarter of the former spill meets the target of a third. Cold against cold, `elastic` has 1.6 times the throughput of
`peak` (target 1.5). It takes 1.6 times the ample makespan, which misses the target of 1.3. The disks are no longer the main
cause: 303 CPU seconds alone take 38 s, and they include repeated scans, compression and 1,000 more tasks. The rest is
barriers between passes, and one hot window whose task spills its own 200 MB.

## What was learned

- **Task state displaces shuffle output.** Grants ignore unpinned pages, so a partial aggregation grew to its share of
  the whole pool while the same bytes of output went to disk. Smaller tasks gain more than any scheduling does.
- **Packing turned compression off.** A writer compressed when the pool looked full, and a packed job starts on an empty
  pool. One stage wrote 403 MB in one run and 169 MB in another.
- **Recomputing is cheaper than a slow disk.** A core scans about 70 MB of output a second, and its share of the disk writes
  and reads back 10. Passes need no new recovery: a dropped partition is just an output that is missing.
- **Evicting what is read last** was not built. With consumed partitions freed, the bytes written equal the peak
  excess in any order, and least-recently-used spreads the reads evenly over the readers.
- **Overlapping light jobs with the disk phases of heavy ones** was not built either. They would take the memory that keeps
  the heavy job off the disk, and running them first is what bounds their slowdown.
- **Slowdown of small jobs** is unchanged. When 60 jobs arrive at once, the smallest third has about 2 s of work for 8 cores,
  so by estimate no order brings the last of them within five times its time alone.

The simulator follows these mechanisms, but charges passes without their barriers, and was not calibrated again.
