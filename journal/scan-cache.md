# Sharing decompressed pages among jobs

## Problem

Decompression is the largest item of the nightly profile, at 17% of the workers' CPU time. After it no method has more than 4%. The 60 jobs
read the same 14 days, so each page is decompressed about seven times. [The idea was rejected three times](query-matrix.md), by estimate,
because the first touch of a gigabyte costs up to 2.7 CPU s on these virtual machines. This time it was built and measured.

## Options

| Option | Why or why not |
|---|---|
| Concurrent jobs attach to one running scan | Jobs would wait for each other while they hold memory, and only those that overlap in time gain |
| Cache decoded vectors | Decoding is 3%, and vectors depend on the requested type and the filter |
| Cache column chunks by file version, and skip the read | It would save S3 requests too. But a file that is replaced with the same size and modification time would give stale rows |
| **Cache pages by file, offset and the CRC-32C of their stored bytes** | The read and the checksum remain, at about 2% of the night. Nothing can be stale, and no invalidation exists |

The pages are discardable pool pages, which the pool already drops first. A page is admitted on its second request, so data that is read once
touches no extra memory.

## Measurements

Nightly at scale 1 on 8 cores of a busy machine, cold JVMs, one profiled run each. The figures are CPU seconds. Runs differ by about 10%
in speed, which the last column shows: compression does the same work in all of them.

| Workers | Cache | Decompression | Page faults inside it | Other page faults | Compression |
|---|---|---|---|---|---|
| 4 x 2 cores x 8 GB | None | About 75 | Not separated | Not separated | About 31 |
| 1 x 8 cores x 32 GB | Yes | 24, and 3 for lookups | 4 | 13 | Not separated |
| 4 x 2 cores x 8 GB | Yes | 47 | 11 | 20 | 30 |
| The same | And no task spans two large files | 47 | 10 | 21 | 33 |
| 4 x 2 cores x 16 GB | The same | 46 | 9 | 20 | 33 |

With one worker the cache saves about 11% of the night. With four it saves 28 s, or 6%, and the kernel's time rose from 38 to 58 s, so a
cluster's first night gains only about 2%. Later nights reuse that memory. It is on for their sake, although [cold nights are slower](results.md#whole-nights).

Alternating cold runs agree that a first night gains nothing. On a virtual machine of 8 cores at scale 0.5, the night took 26.1, 30.4 and 27.0 s with the cache
and 29.1, 30.1 and 24.3 s without it, and the resident size rose from 3.4 GB at 35ed558 to 9.6 GB. The gain of later nights is inferred from the profiles, not timed.

**Wrong guess: the four workers lack memory, or their tasks straddle files.** Neither twice the memory nor task boundaries at files changed
anything, and the second was removed.

**Placement by file never ran.** 99df3074 was meant to send each outside file to one worker, but it looked only at decoded splits, and the driver
passes those of outside files on undecoded. So in every run above, each worker cached its own copy of whatever it read twice. No hit rate
was measured, and no test covered the placement. The dead code is removed. Placement needs a hash per group in `SplitList`, so that the
event loop decodes nothing; the row with one worker bounds its gain.

## The output codec

Compression is 4 to 7% of the night, and DuckDB writes Snappy in the comparison. Pages of 128 KB, one core of a busy machine:

| Codec | URLs, ns per byte | Size | Stack traces, ns per byte | Size |
|---|---|---|---|---|
| **zstd 1** | 2.8 | 14.0% | 2.2 | 9.8% |
| zstd -1 | 2.6 | 16.7% | 2.1 | 11.6% |
| zstd -4 | 2.5 | 19.4% | 1.9 | 15.4% |
| LZ4 | 1.5 | 21.4% | 1.3 | 15.4% |

LZ4 would save 2 to 3% of the CPU time for 53 to 57% more bytes, each of which is replicated and stored. zstd stays.
