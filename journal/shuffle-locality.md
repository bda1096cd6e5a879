# Shuffles that stay on a host

## Problem

In a night of 6,000 mostly small jobs, 25 hosts received 193 GB, of which the replicas explain 110. The night shuffled 80 GB, so nearly every shuffled byte crossed
the network, at about 9 CPU seconds per GB. Scans were local already. But each scan took the least loaded of three replicas, and [job affinity](job-affinity.md) put the
readers in a group of four hosts that had nothing to do with the maps.

## Design

Both rules extend the [delay scheduling of scans](placement.md), and apply only with two running jobs for each 16 cores. A worker with an idle core, or with under two tasks
per core, still takes any task.

1. **The first holder to start a scan reserves its other local ones,** one for each of its slots, also in the job's later scans. That is a greedy set cover in the order in which slots free up,
   so it balances the load without any estimate of it.
2. **Readers wait for the workers with most of their input:** as many as have a slot for each reader. A small job's table is then written on one host, whose readers are local too.

No job is classified as small. One whose stages fit into a worker's slots, and whose files share a worker, runs there entirely.

## Results

**Simulated** by `TenantNight` on 25 hosts of 4 cores (`-Dhosts=25 -Dcores=4 -Dplan-millis=10`), second night, one run each. A stage start is a stage on one worker, which costs a plan's transfer and decoding.

| Tenants, scale | Rules | Seconds | Remote shuffles, GB | Remote scans | Stage starts | Transfers |
|---|---|---|---|---|---|---|
| 64, 0.15 | Old | 68.4 | 118 of 124 | 3% | 30,600 | 114,000 |
| 64, 0.15 | New | 64.0 | 72 of 124 | 3% | 22,400 | 77,000 |
| 32, 0.6 | Old | 130.2 | 239 of 253 | 1% | 23,700 | 224,000 |
| 32, 0.6 | New | 124.9 | 197 of 251 | 2% | 17,300 | 173,000 |

93% of the readers' input was then read on a chosen holder. What remains is the shuffle of jobs over many days, whose files are on many hosts.

## Jobs over many files

Simulated later, with proportional admission, 40 tenants and scale 0.3. Each row adds to the one above.

| Rule | Seconds | Remote shuffles, GB of 155 | Remote scans | Stage starts | Transfers |
|---|---|---|---|---|---|
| The two above | 77.5 | 111 | 4% | 15,900 | 85,000 |
| A scan waits for those of its holders that have at least 70% as many of the stage's tasks as the best | 77.3 | 105 | 5% | 14,800 | 76,000 |
| Each 16 tasks of a job send their replicas to the same workers | 75.5 | 85 | 9% | 12,700 | 58,000 |

The first is not kept. It sends all jobs over one table to the same few workers: with 8 tenants on 40 hosts, 16% of the scans became remote, and `TenantNightTest` failed.
The second [was added later](worker-cpu.md), and gains 0.5 to 2% by itself in the simulation. It makes 16 writers share two links and disks, which the simulation does not model, and it helps only tables that one job wrote, not those that grow by a day.

Running all scans of a job on one host moves its files instead of its shuffle. Simulated for scans of up to 16 tasks that shuffle over a quarter of their decoded input, it saved 20 GB of shuffles
and added as much in scans, with the same makespan. Not kept.

## Real processes

25 real hosts still received 152 to 162 GB in a night with 62 GB of replicas and 95 GB of shuffles. So a patched coordinator counted the bytes by the reason for each placement, in one cold night
of 597 jobs on 12 loopback hosts of one core.

| Input | Local | Remote, although the task ran on a holder | On an underloaded worker | After the delay of 3 s |
|---|---|---|---|---|
| Scans, decoded | 84% | 5%: the task has several small files | 4% | 6% |
| Shuffles | 53% | 45%: the maps ran on several hosts | 2% | 0 |

Jobs run in order, so a later one often waits over 3 s for a holder that is working normally. A scan now waits 15 s, the last 12 for any of its holders. In the simulation with 12 tenants
that lowered the remote scans from 3 to 1%; it was not counted again on real processes.

**What stands in the way** is that a table's files are on unrelated hosts, so a job over several of them shuffles between those hosts or reads them remotely.

Not built: a home worker that is chosen when the job starts. On a saturated cluster all workers have the same number of tasks, so the choice would be blind.
