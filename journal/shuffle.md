# Shuffle

Unless stated otherwise, CPU figures are async-profiler samples divided by the samples in libzstd (see
jit-compilation.md), from one run each. Differences below about 0.05 are noise.

## The writer's buffer

A task's minimum is about 1 MB and a stage has up to 4,096 partitions, so a buffer per partition is
impossible. Rows are buffered row-major, ordered by a counting sort of their addresses, and gathered into
columnar blocks. Row-major costs one cache miss per row; columnar buffering would cost one per value.

My first guess was that long segments matter most, so the buffer had 64 KB per partition. The profile
showed cache misses instead, in every loop that touches the buffer. Nightly workload at scale 0.5, 4
workers x 2 cores x 6 GB, 8-core VM with 1 MB of L2 per core:

| Buffer per partition, and its minimum | Runs are merged below a segment size of | Shuffle CPU |
|---|---|---|
| 64 KB, 1 MB | 8 KB | 0.95 |
| 16 KB, 384 KB | 8 KB | 0.84; 0.88 in a second run, with min and max computed during the gather |
| 6 KB, 384 KB | 8 KB | 0.86 |
| 16 KB, 384 KB | 32 KB | 0.86 |
| **16 KB, 384 KB** | **2 KB** | **0.78** |

All worker CPU was 6.1 to 6.5 and the sockets 0.22 to 0.26. The last two runs also had other JIT flags,
which did not change the total. Computing min and max during the gather gained nothing measurable.
So the shuffle with its sockets is a sixth of worker CPU, and is bound by memory latency, not bandwidth.

## Fewer bytes

In a microbenchmark a byte cost about 0.65 ns over loopback TCP and as much again to write, before any
spilling. `sorted_export` shuffled about 140 bytes per row, of which 74 are a user agent with 4,801
distinct values and 25 are a URL prefix.

| Option | Result |
|---|---|
| A dictionary per block, deduplicated by address (in main until 209f2c1) | Microbenchmark: 133 to 105 bytes per row, and no faster to write. A block has 600 rows, too few for 4,801 values |
| One dictionary per stage and worker, and a common prefix per block | 42.5 bytes per row in `sorted_export`. 20 nightly jobs on 512 MB workers spilled 9.4 GB instead of 11.9 to 13.5 GB. Shuffle CPU 1.02 to 1.09, sockets 0.48 to 0.40, spilling 0.84 to 0.67 |

I expected the writer to get faster too. It did not: it waits for the first byte of each URL, however
short the copy is. The two encodings were measured only together.

Every reader fetches the whole dictionary from every source, which would be ruinous with 1,000 workers.
So a dictionary may grow only to the bytes of strings offered so far divided by the partition count.

Compact blocks broke task sizing, because a reducer's state was now four times its input. Tasks therefore
report decoded sizes.

## Flow control

Explicit credits would add a round trip per buffer. A reader that pulls into its own buffer already
limits the sender through the TCP window. The danger is a sender that waits with a pinned page, since a
few paused readers would then hold all serving pages. The sender writes from the page without blocking,
and blocks only on an 8 KB heap copy. Fetches resume at a byte offset, so dropping a stalled reader is free.

Local output is copied once into the reader's buffer instead of being decoded in place. That lets blocks
span pages, and the copy was not among the 28 most expensive shuffle methods.

## Wide shuffles

4,000 maps x 4,096 reducers, 40 million rows, 4 workers x 256 MB: 16 million segments of about 100 bytes.

| Design | Result |
|---|---|
| One request per source worker, no merging | 1,566 reducers done after 200 s and 1,390 CPU seconds (16 loaded cores). Each fetch touched a data page and an index page of 1,000 maps, more than the pool holds |
| Merging 32 runs at a time on each worker | 24.3 s and 147 CPU seconds (8-core VM) |

Merging at the end of each map task would mix attempts before the driver has chosen among them, so blocks
would need attempt tags and readers a filter. Merging on the first fetch, keyed by exactly the requested
runs, needs neither. [Push-based merging](push-merging.md) has its own entry.
