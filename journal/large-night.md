# A night on 32 hosts

The nightly workload at scale 33 (seed 9001) is 103 GB of Parquet with 3.3 billion events. It ran on 32 virtual machines of 4 cores,
with 10 GB per worker or executor. [Large jobs](../docs/large-jobs.md#a-whole-night) has the results. Every figure is one run.

## The method

| Choice | Reason |
|---|---|
| The peers read the files from HDFS with 2 replicas, and write 1 replica without TLS | It is their usual deployment, with local reads. Willow replicates its outputs and uses TLS |
| Willow imports the same files before the night, in 86 s that are not timed | Managed tables are its counterpart of HDFS. The import encodes them again, as 99 GB, so the engines read the same rows but not the same bytes |
| The engines check each other, by a row count, a sum of row hashes and sums of floating-point columns | No machine could compute references. Row order is not checked |
| The peers were stopped after 1,000 and 1,300 s | The machine budget |

The peers ran 8 jobs at a time with 1,024 shuffle partitions, and were not tuned further at this size. Spark had a heap of 9,728 MiB;
Comet had 3,072 MiB and 6,656 MiB off the heap. In three `user_visits` jobs a sort of Comet's failed to allocate memory in every attempt.
Comet also falls back to Spark for aggregates over `TIMESTAMP_NTZ`.

Jobs per hour count only the jobs that finished. Neither peer finished `user_visits_d01_14`, which is 13% of Willow's CPU time.
By makespan alone, the ratios are above 3.8 and above 4.9.

## What the first run showed

It took 272 s, with a profiler attached. Comet and Willow both kept the hosts about 80% busy, so the night is bound by CPU time.

| Finding | Change |
|---|---|
| A job over one day had 3,304 tasks, because a large scan did not prune its files | Such scans are pruned by their footers |
| The import wrote 3,304 files of 28 MB | A scan that writes a table reads up to 512 MB per task, which gave 889 files |
| Tasks straddled files on different hosts | Tasks of stored tables end at the files' bounds |
| On 4 hosts the shuffle was 22% of the workers' CPU time | [A faster encoder, and codes for flat strings](shuffle-compression.md#a-faster-encoder) |

Together these gave 263 s, which is within the noise; they were not timed separately. **Wrong guess: many hosts would expose a bottleneck
in scheduling.** While tasks were queued, the workers were 95 to 99% busy. But on the coordinator's host the worker had only half of the
busy CPU time. The rest includes the coordinator and the tunnel that carries these machines' traffic, and was not attributed further.

With 880 MB per worker the night spilled 376 GB, and its tasks' CPU time rose by 27%.

## What is left

Large scans of S3 directories, and scans of more than 16,384 files, are not pruned by their footers.
