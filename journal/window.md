# Window: stream, or spool and replay

One user has 15 million rows, and most have about 20. So the operator has to handle a partition far
larger than memory, and must not pay a fixed cost per partition.

Every function sees batches with each row's partition and peer extents as arrays, so a batch spans
any number of partitions. If no function looks ahead, input batches pass through. Otherwise rows and
arguments go to unpinned spools. Frame bounds move forward, so a fixed number of cursors, with one
pinned page each, serves every frame, and the operator has nothing to revoke.

## Sliding aggregates

| Option | Decision |
|---|---|
| Subtract the rows that leave | Not built: impossible for MIN and MAX, and needs a second kernel per aggregate |
| Segment tree | Not built: logarithmic time, and a cursor per level once it is spilled |
| Two stacks, with the front spooled | Chosen: constant time, one cursor, only update and merge |

Frames of up to 16 rows use one vectorized update per frame position instead. For a sum of 7 rows that
was 1.8 to 2.9 times as fast as the stacks: 284 and 453 ns against 806 and 828, run side by side on
an overloaded machine.

## Measurements

`WindowBenchmark`, 2 million rows in skewed partitions, one run on a shared AMD EPYC virtual machine:

| Function | ns per row |
|---|---|
| LAG (streams) | 11 |
| Running SUM (streams) | 8 |
| LEAD | 41 |
| SUM of the partition | 45 |
| Running MAX | 58 |
| SUM of 7 rows | 79 |
| MAX of 1,000 rows | 75 |

LAG against LEAD, and running SUM against running MAX, show what streaming gains: 4 to 7 times.

## Bugs that the random tests found

A running sum that shared an operator with a buffered function returned 0 instead of NULL after a
replay, because it kept a row index while indexes restarted. The default 40 seeds missed it, and 7 of
300 found it. It has its own test now.

## Doubling replaces per-position updates

A 21-row frame missed the 16-row path and took one accumulator call per row: 9.2 CPU s for 24 M rows
(`latency_spikes`). Frames of up to 1,024 rows now merge blocks of 1, 2, 4 and so on rows, one vectorized
step per bit of the length: 3.0 s. One run each, on a loaded machine.

## Sliding integer sums stream

An integer SUM over at most 511 preceding rows now subtracts the value that leaves the frame, from a 4 KB history,
and spools nothing. Adding and then subtracting can overflow although the frame's sum fits; the sum is wrong exactly
if one of the two steps overflows. throughput.md has the gain.
