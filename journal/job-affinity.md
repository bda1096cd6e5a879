# Job affinity

## Problem

A free slot went to the first job in rank order, wherever that job's other tasks were. So the share of a
shuffle that crossed the network grew from 50% on 2 hosts to 94% on 16, and weak scaling from 2 to 12 hosts
was 76%. With 1,000 workers, two tasks of a job almost never met on a pair of workers that had a connection.

## Design

Workers are ordered by host and cut into groups of 16 cores, the least for which a job sizes its stages. While
at least two jobs per group are running, a job of normal priority that scans at most 256 MB per core of a group
stays in the group of its first task. A free slot goes to the first job that accepts its group. A task still
leaves the group if that is full or another worker has an idle core.

A worker's replicas go to its 16 successors in a hashed ring instead of to any worker. The cost is that about
32 workers, not all, repair a lost worker's files.

Not built:

- Preferring whichever workers a job has used. That keeps bytes local, but each job forms another set, so no
  connection is reused.
- Waiting for a slot in the group (delay scheduling). It idles cores at the end of a run.

## Measurements

80 workers x 256 MB on two 8-core VMs, 480 nightly jobs at scale 0.1, cold JVMs, one run each. The groups, the
ring and a longer idle timeout for connections were measured only together.

| | Makespan | Bytes between the hosts | Connections opened |
|---|---|---|---|
| Random placement | 226 s | 11.0 GB | 39,200 |
| Affinity | 192 s | 6.5 GB | 20,000 |

Scans of stored files have since [left the group for their replicas](placement.md).

A cluster of fewer than 32 cores is one group and is not affected. [Thousand workers](thousand-workers.md) has
the weak scaling runs.
