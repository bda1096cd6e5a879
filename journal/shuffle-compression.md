# Sending fewer bytes

## Problem

`bench/scaling/large_jobs.py` on 4 hosts x 8 cores, with the released build. The hosts are virtual machines whose network is a
tunnel in user space; it delivers about 300 MB/s per host. One host's counters, for 125 million rows per host:

| Job | Seconds | Worker CPU | Other CPU (the tunnel) | Idle | Received, GB |
|---|---|---|---|---|---|
| `user_totals` | 28.1 | 114 | 38 | 75 | 4.3 |
| `user_join` | 13.4 | 51 | 16 | 47 | 1.4 |
| `sessions` | 16.8 | 49 | 15 | 79 | 1.1 |
| `latest_rows` | 42.1 | 153 | 52 | 135 | 5.5 |
| `sorted_events` | 39.4 | 160 | 61 | 96 | 6.3 |

The tunnel costs 9 to 11 ns of CPU per byte. TLS and the sockets cost another 2.5 to 4 ns in the worker, and would on any
network. A URL of 55 bytes was sent as 31 after its common prefix, so it cost about 400 ns per row: more than all operators.

## Options

The plan was to choose a codec from the measured link speed and the idle CPU. The profile made that unnecessary. A symbol
table costs about 100 ns per URL and saves 22 bytes, which is about even with TLS and the kernel alone, and it also saves
memory and disk. So workers compress whenever the cluster has several hosts or the pool is half full, and measure nothing
but the ratio.

The workload's URLs, of 55 bytes, in a throwaway benchmark on a busy machine: bytes per URL, and nanoseconds to encode and to
decode it. LZ4 and Zstandard get the 31 bytes after the common prefix.

| Codec | Blocks of 10 rows | 100 rows | 2,000 rows |
|---|---|---|---|
| Common prefix only | 30.9 | 30.9 | 30.9 |
| LZ4 | 20.1; 79 + 11 | 14.3; 52 + 9 | 11.4; 56 + 11 |
| Zstandard, level 1, a new context per block | 16.8; 1,497 + 1,149 | 8.3; 235 + 150 | 6.7; 93 + 36 |
| **Symbol table** | 8.8; 96 to 141 + 12 to 23 | The same | The same |

A wide shuffle has blocks of 10 to 400 rows. At 13 ns per byte, the symbol table costs about 230 ns per URL at any size, LZ4
350 to 250, and Zstandard 2,900 to 490. Zstandard would tie at 2,000 rows. On a network that costs only TLS, LZ4 would be about as
good from 100 rows on, but it would not shrink the writer's buffer. I expected the symbol table to be three times as fast as it is.

Compressing whole responses on the wire was not built. It would handle a byte once per transfer, save no memory or disk, and
spend most of its time on bit-packed integers, which do not compress.

## Result

Each change in the order in which it was made; 4 hosts, one run each after a warm-up job, in seconds. The second row also
has the [two-level writer](large-jobs.md#the-writer) in its first form, which was no faster than the old one.

| Build | `user_totals` | `user_join` | `sessions` | `latest_rows` | `sorted_events` | Shuffled, GB |
|---|---|---|---|---|---|---|
| Released | 28.1 | 13.4 | 16.8 | 42.1 | 39.4 | 80.8 |
| Symbol tables, and codes for short strings | 20.4 | 9.9 | 18.7 | 25.2 | 28.1 | 36.8 |
| The same build again | 19.7 | 10.0 | 12.7 | 25.3 | 27.3 | 36.8 |

`user_join` has no URL. It gained because its five event types now get dictionary codes. They had none, because each
reader fetched the dictionary from each source, which only long strings repaid. A cache per worker removed that cost.

## Details that mattered

- Strings are encoded when they are buffered, not when a block is written. They are in the cache then, and a buffered row
  shrinks from 110 to 67 bytes. The price is that a column has one table per buffer, so a new table flushes it.
- Symbols have up to 16 bytes instead of FSST's 8, because URLs and paths have long constant parts. The two were not compared.
- Encoding takes 10 ns per symbol, and is now the shuffle's largest cost for URLs. Against 96 to 107 ns per URL, a
  branch-free lookup took 132 to 136, and advancing 100 strings in turns 122 to 127 with or without branches. So the loop is bound by its
  instruction count, not by mispredictions or latency.
- Building a table takes 100 ms in a cold JVM, once per stage, column and worker.

## A faster encoder

In a night on 4 hosts the shuffle was 22% of the workers' CPU time, and encoding symbols 7%. Nothing else in it exceeded 2.1%.
Nanoseconds per URL in two throwaway benchmarks on a busy machine:

| Encoder | First | Second |
|---|---|---|
| A function returns each match | 101 | 121 to 135 |
| Branch-free, 128 strings in turns | 130 | |
| The same with off-heap tables, and 128 KB for all pairs of bytes | 85 | |
| Those tables, one string at a time | 78 | 88 |
| **Heap tables of known length, and a branch for each case** | | 91 |

The last has the gain of the large table without its memory. **Wrong guess:** that these virtual machines disable speculative store
bypass, which would serialize every loop with computed store addresses. A loop in C took 3.3 ns with late addresses, against a dependency chain of 13.5 ns.

## Codes for strings without a dictionary

Joins, sorts and windows return flat strings, so a user agent with 4,801 values was encoded with symbols after each. The writer now hashes a
sample of up to 1,024 strings, and looks strings up in the stage's dictionary if at most 40% of them occur once. That share estimates the
misses. Counting repeats instead would let one hot value fill the dictionary with the others. It was not timed by itself.
