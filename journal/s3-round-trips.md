# S3: round trips, CPU and the night

## Problem

With 50 ms to the first byte and 90 MB/s per connection, scans took 1.6 to 1.7 times their local time, and a write 2.9 times. The night
from S3 to Iceberg had never been run. All figures are from one virtual machine of 8 cores, whose processors vary. It also ran
`lake.s3_server`, which takes about one core during a transfer. A request log of that server gave the timelines.

## Single statements

`lake.s3_scans`: two workers of 3 cores and 2 GB, medians of three or five alternating runs, as seconds on S3 (local seconds). Each row
includes the earlier ones.

| Change | Narrow scan | Wide scan | 5 of 100 columns | Write to a directory | Write to Iceberg |
|---|---|---|---|---|---|
| Before | 1.74 (1.13) | 1.39 (0.85) | 0.53 (0.09) | 4.66 (1.57) | |
| 1 to 4 | 1.32 (0.90) | 1.06 (0.72) | 0.28 (0.08) | 3.15 (1.38) | 2.51 (1.34) |
| The server completes an upload without copying it | | | | 3.06 (1.56) | 2.42 (1.35) |
| 5 | 1.34 (1.07) | 1.00 (0.75) | | 2.69 (1.41) | 2.28 (1.28) |
| 6 | 1.26 (0.99) | 0.99 (0.75) | | 2.65 (1.33) | 2.09 (1.25) |
| The same with three times the data | | | | 6.22 (3.53) | 5.03 (3.07) |
| 7, with the page cache; another seed and machine | 1.45 (1.19) | 1.13 (0.81) | 0.21 (0.08) | 3.26 (1.26) | 2.29 (1.06) |

Changes 1 to 4 were not timed apart; their shares below are counted requests or profile samples.

1. **One round trip to plan a flat directory**, instead of five. The location, both logs and the listing are requested at once. The listing
   is then not ordered after the log's version, so it counts only if there is no commit at all. Iceberg's metadata files are cached by
   their unique names. This is the 0.25 s that the third column gained.
2. **A commit copies nothing.** [Staged objects](directory-commit.md) were copied at 90 MB/s, the first file after all others: 1.4 s here,
   and ten minutes for a day of 27,000 files. A file above 5 MB is now an incomplete upload to its final name. A small staged object
   describes it, so the commit record, recovery and cleanup did not change: moving that object completes the upload, and deleting it
   aborts it. The price is that such a job's names are not dense. Exports keep dense names, and the copy.
3. **A task does not wait for its last upload**, which needs no pool memory.
4. **The ranges of an object share one signature**, since `Range` need not be signed. Signing was 4.7 of the 26 CPU s that S3 added to
   the night, and 8 KB socket reads were 10.
5. **Footers are requested while a task is queued**, and cached.
6. **The prefetch window grows with the bytes read.** Twelve tasks had requested 443 ranges at once, and the first arrived after 0.29 s.
7. Parts are read from their temporary file through a channel. `RandomAccessFile` allocates native memory for each large read.

**Writes miss the target of 1.5.** At this size a directory's commit still has 13 requests in sequence, of which five could overlap; that
would give about 1.8. Three times the data gave 1.8 and 1.6, so the rest is not latency. The profile has 3.6 CPU s of socket and file
copies per run beside the job's 8.5, and the server shares the cores. Keeping parts in memory would remove about one of those seconds.

The [page cache](scan-cache.md) came later, and makes a repeated local scan up to five times faster while S3 still transfers the bytes.

**DuckDB was not compared.** No build at hand includes its S3 extension, and DuckDB refuses conda-forge's because it is unsigned.

## The night

`lake.s3_night`: nightly at scale 0.5, two workers of 4 cores, a new cluster for each run, seconds.

| Workers | Build | Local, to managed tables | S3, to Iceberg on S3 | Ratio |
|---|---|---|---|---|
| 8 GB | Before | 34.8, 37.1 | 45.0, 45.7 | 1.26 |
| 8 GB | Before, without latency | | 45.1 | |
| 8 GB | 1 to 6, another seed, tables compared | 31.1, 31.9, 33.6 | 37.5, 37.1, 40.8 | 1.18 |
| 8 GB | 1 to 7, with the page cache | 31.4, 33.9, 32.4 | 40.4, 36.6, 41.1 | 1.25 |
| 256 MB | Before | 59.9 | 87.0, 85.3 | 1.44 |
| 256 MB | Before, with twice the task slots | | 83.8 | |
| 256 MB | 1 to 4; 1 to 5 | | 78.3; 72.7 | |
| 256 MB | 1 to 6, another seed, tables compared | 44.0 | 71.9 | 1.63 |
| 256 MB | 1 to 7, tables compared | 50.4 | 75.5 | 1.50 |
| 320 MB with a pool of 120 MB | 1 to 7 | 45.4 | 59.4 | 1.31 |

Other work made the local night faster meanwhile. **Wrong guess: the night waits for S3.** With ample memory it is bound by CPU, and
removing the latency changed nothing. On 256 MB, memory admits only 5 to 10 tasks on the 8 cores, so their waits leave a quarter of the
cores idle, and more slots do not help. The 256 MB pairs are single runs. The one at 1.63 also spilled 13 GB against 7.6, probably because the S3
client's code and threads shrank the pool. In the last one both spilled 11.9 GB, and S3 added 69 CPU s to 348.

## Throttling and expired keys

On 256 MB workers, with keys that last 20 s, a job of 30 s met 120 s of `SlowDown`. Another met 120 s in which the provider failed, so that
its keys expired. Both committed the right sums, after 152 and 153 s, without a task retry.

Eight jobs that waited for a bucket or a catalog held all planner threads. Jobs on outside storage now have a pool of their own.
