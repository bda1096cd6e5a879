# Sort: compressed prefixes, sorted on demand

The nightly workload sorts about 250 million rows, of 33 to 190 bytes, on two to four integer keys
with one user holding 15%. Ties must be broken by every other column, so a full normalized key would
be as large as the row.

All timings are from a shared 32-vCPU AMD EPYC virtual machine with other load. Repeats of one
configuration differed by up to 50%, so only large differences mean anything.

## Limits of the machine

A C program over 512 MB measured 16 to 30 GB/s for sequential reads, 8 to 11 ns for each of many
independent random reads, and **200 to 300 ns** for a dependent one. A sort that moves each row once
writes it, reads it once for its prefix and once at random for output. With the source's own read
that is about 20 ns for a 33-byte row (1.5 cache lines) and 60 ns for a 170-byte row, before any
comparison.

## Design

One 8-byte entry per row holds a row reference and a prefix of about 37 bits, built only from the
bits that differ among the rows. Ranges with equal prefixes get new prefixes from the rest of the
key, which handles hot keys, shared string prefixes and the tie-break with one mechanism. Blocks of
2,048 rows are sorted just before they are read, so sorting and output share a cache miss.

## Sorting a block

Nanoseconds per random 64-bit element, in heap arrays:

| Elements | `Arrays.sort`, AVX-512 | `Arrays.sort`, `-XX:UseAVX=2` | LSD radix, 48 bits | LSD radix, 32 bits |
|---|---|---|---|---|
| 64 | 7.4 | 23 | 18 | 12 |
| 512 | 9.0 | 41 | 8.8 | 6.0 |
| 2,048 | 10.0 | 49 | 8.1 | 5.5 |

The guess was 3 ns for the JDK's vectorized sort. It lost, and needs AVX-512, so blocks use a radix
sort of 40 bits.

## Changes tried

`SortBenchmark.sortRows`, 2 million skewed rows, ns per row from batches to batches:

| Version | Narrow | Wide | Wide, 16 MB budget | Kept |
|---|---|---|---|---|
| First version | 108-141 | 214-329 | 290-402 | |
| Load-only loops before traversing a page and before sorting a block | 96-105 | 211-249 | 236 (one run) | Yes |
| The above, with key statistics computed without a word buffer | 118 | 281 | | No |
| Load-only loops, and each block copied to adjacent memory first | 128-133 | 229-232 | | No |
| The same, with an inline 32-byte copy loop instead of the copy stub | 99-119 | 222-278 | | No |

Traversing variable-width rows was 25% of the wide profile: each row's size gives the next address,
and the hardware prefetcher did not hide that chain. The load-only loop cut it to under 5%. The total
for wide rows in memory did not clearly fall, because the other new loop loads string bytes (13%)
that the benchmark's consumer never reads, although a real consumer does.

Copying a block was meant to avoid TLB misses in the passes over it. It gained nothing.

The sort is 4 to 5 times the memory bound above. For narrow rows the largest item is the random read
(18%), followed by key statistics (11%) and key loads (17%). Not tried: 16-byte entries, whose 63-bit
prefixes would let most blocks sort without reading their rows.

In a cold four-worker cluster running user_visits, sorted_export, latest_page_view and top_urls on
two or three days of events, the largest sort and row methods were the first write to new pages (5.7%
of worker CPU) and the random read (2.4%); each other was about 1% or less. JIT compilation was 29%.

Top-1,000 takes 7 to 11 ns per row on integer keys and 23 on URLs, because the cutoff rejects rows
before they are copied.

## Merging under revocation

A revoked merge keeps its output as a run, which adds a run. If every merge could be revoked, the
count would never fall. So the n-th revocation is followed by n - 1 merges within the minimum, which
cannot be revoked. At a width of 4, 1,500 runs wrote 5.4 times the input; log4(1500) is 5.3.

## Range bounds

Considered without building: partitioning after a first shuffle (a second pass over all data), and
holding map output until the driver has bounds (tasks would wait for each other). Sampling by position
was rejected because row order depends on spilling. A sample of the smallest content hashes is a
top-N, so it needed no new algorithm and no state in the driver.

## Bugs that the random tests found

Keeping only the varying bits of a word misordered values of mixed sign, since words compare as
signed integers.
