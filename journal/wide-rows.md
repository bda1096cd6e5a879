# Rows with several 8 MB values

## Problem

A task's minimum was the sum over its operators of a few times the widest row: three for a sort, a join or an
aggregation, one each for the shuffle's reader and writer, and about two for scratch. One 8 MiB value just
fit a 256 MB worker. We ran 114 queries over tables with one, two and three such values per row, and compared
them with DuckDB. Every sort, join and aggregation with two values failed after its start, asking for 93 to
226 MB. So did three windows over one value (111 MB): the limit depended on the plan's length.

## Options

| Option | Assessment |
|---|---|
| Store large values out of line | Removes the limit, but every kernel, comparison and shuffle would have to pin values. Not built |
| Exact sizes per operator | Still a sum over the pipeline. Not built |
| Run the operators one after another, with spools between them | The need is the largest operator's: four rows. Chosen; no operator changed |

The spool is columnar and lets values span pages. A row spool would have needed a contiguous output row, which
for a join of two 16 MB rows is 32 MB more.

An operator cannot tell how wide its groups will become, and its exception guesses twice the current size.
That overshoots the pool, so a binary search divides the memory between the minimum and scratch.

## Wrong guesses

- **Dropping the rank filter.** A top-N needs five rows, so it becomes a sort and a selection. The first
  rewrite assumed that the plan filters the ranks again. It does not when the limit is exact. The probe
  passed because its partitions had only two rows; reading the planner showed it before it was committed.
- **Sequential whenever the estimate exceeds the pool.** A sliding `max` that had fit by 1 MB now spooled, filled
  a 200 MB spill disk and took 6 to 41 s instead of 1 s. The task now first tries the scratch that is left.
- **Giving each operator all the remaining memory as scratch.** Scratch is pinned, so the pool could not shrink.
  With TLS, 96 slots, and a night running beside 88 wide jobs, the worker peaked at 257 MB, and at 250 MB once
  the pool could shrink below its guarantee. With scratch that doubles on demand: 238 and 237 MB.
- **A wrong `max(s)`.** That was DuckDB answering from the file's truncated statistics. Without its optimizer
  it agrees with Willow.

## Other failures that the search found

| Case | Cause | Change |
|---|---|---|
| 100 MB LZ4 page | No library decompresses a block incrementally | Our own stream with a 64 KB history |
| 100 MB Brotli page | The library streams, but keeps its 4 MB window on the heap | Streams above 48 MB; each holds pool memory, which bounds their number |
| JSON strings, `url_encode`, `format_string` above 1 MB | A String takes several times the value | Chunks of 64 KB |
| `transform` of 900,000 elements: over 100 MB of scratch | The result moved above each batch's vectors: quadratic | Each batch's bytes move down, and the result grows in place |
| `array_agg` of one 8 MiB value | The limit was 8,000,000 bytes | 9,000,000 |

## Still limited

Of 111 queries, 88 match DuckDB on two 256 MB workers, with or without TLS. The other 23 fail with an error that
names a limit: 19 have three or more values in a row or group, one has two window aggregates, one collects two
values, and two use 8 MB as a URL or a pattern. Running such window calls one at a time later made that query work too. The remaining three of the 114 have 999 regular expressions,
windows or distinct counts, and are refused at admission.

Close to the limit the outcome depends on load. A projection with ten live values fits alone, where the scan's
buffers are granted, and fails with TLS beside other jobs.

## From a quarter of the pool to a third

A sort, join or aggregation needed four rows: three of its own and its input in scratch. Three 8 MiB values then take
98 MB, and a 256 MB worker has 88. But one of the three is idle during input: a hash operator's partition reader, and
the second input of a merge. The operator now offers that reservation to its input, and the spool reads wide rows into
it. The range shuffle also counted a wide row for its bounds, which are read before the writer starts.

| 54 queries at once on two 256 MB workers, compared with DuckDB | Match | Refused | Failed after the start |
|---|---|---|---|
| The input in the operator's idle memory | 44 | 0 | 10 |
| That, the bounds, and admission by footers | 51 | 2 | 1 |

Of these, 44 have three 8 MiB values per row, four have 1,000 columns of 24 KB, and six have five 8 MiB values. The
workers peaked at 233 MB. The failure is `max` of five such columns: a group's size is not known from a footer.
Admission uses the mean over the whole scan, because Arrow writes unused dictionary values, which could make one
short row group look too wide.

Not built: replacing each large value by its prefix and its rank among the task's values. That preserves order and
equality, so these operators would need one row. The shuffle would still need two or three, so it gains at most two values.
