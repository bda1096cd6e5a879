# Baseline

Commit `d051b31` is the first version that ran the nightly workload on real processes. Later versions
are measured against it.

Scale 1, seed 1, cores 0-15 of a 32-core AMD EPYC virtual machine with 128 GB. Builds and tests ran on the
other 16 cores during every run, which shares the L3 cache and the disk, so these figures are noisy.
Willow's outputs passed `check.py --check-order`; of the peers' only DuckDB's first run was checked.

| Engine | Makespan, s | Jobs per hour | CPU, s |
|---|---|---|---|
| Willow `d051b31`, 4 x 4 cores x 8 GB (one run) | 63.6 | 3,396 | 796 |
| Willow `d051b31`, 4 x 4 cores x 512 MB (one run) | 94.4 | 2,289 | 1,074 |
| DuckDB 1.5.1, 32 GB | 79.1, 49.2, 48.2 | 2,732 to 4,484 | 658 to 1,065 |
| Spark 4.1.2 with Comet 1.2.0, 4 x 8 GB | 151.8, 136.6, 123.5 | 1,422 to 1,749 | 1,822 to 2,243 |
| Spark 4.1.2, 4 x 8 GB | 226.8, 184.6, 206.3 | 952 to 1,170 | 2,743 to 3,318 |

DuckDB's first run was the first use of most of the machine's memory. The likely cause of its extra 30 s
is that the hypervisor backs pages on first touch, so a comparison on a new virtual machine needs a
warm-up run.

On an idle machine the same commit takes 38.3 s (33.8 to 41.7; seed 9), so much of the 63.6 s was interference.
Commit `51d172b`, run alternately with it, takes 33.9 s (32.5 to 35.3) in about half the resident memory. That is
1.13x, but the ranges overlap.

Two things stood out. At 8 GB the cores were only 78% busy. At 512 MB the workers spilled 69 GB for 3.1 GB
of compressed input, while the largest resident size was 485 MB.

## Against `3b76992`

Alternating runs on 8-core virtual machines whose hosts are shared: 2 workers x 4 cores x 8 GB, scale 1, seed 41,
outputs checked.

| Workload | `d051b31`, s | `3b76992`, s | Ratio of the medians |
|---|---|---|---|
| Nightly | 88.5, 87.3, 92.3 | 52.8, 46.1, 69.4 | 1.7 |
| Telemetry | 44.5, 42.0, 41.1 | 17.7, 16.3, 16.3 | 2.6 |

The idle 16-core machine gives less: about 1.2 and 1.6, from the baseline's 38.3 s and 16.5 s and the runs in
[throughput.md](throughput.md). Those are separate series with different seeds.
