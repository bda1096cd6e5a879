# Shapes of queries that no benchmark had

`bench/workloads/query_shapes.py` has 21 common shapes. Each change affects its own query, so each line shows one
change by itself.

## Quadratic plans

Seconds on an 8-core virtual machine with 2 workers; the best of 2 or 3 runs, not alternated.

| Shape | Change | Before, 2 M rows | After | After, 20 M rows | DuckDB, 20 M rows |
|---|---|---|---|---|---|
| `ip BETWEEN first AND last` | Bins as hash keys | over 8 | 0.20 | 0.98 | 2.33 |
| The same as a left join | Match the distinct values, then look them up | over 8 | 0.23 | 1.27 | 2.51 |
| `ON a = x OR b = x` | A union of joins | over 8 | 0.16 | 0.84 | over 10 |
| `(a, b) NOT IN (...)` | Compare only rows with a NULL with all others | over 8 | 0.17 | 0.78 | 0.31 |
| Median of the last 1,000 rows | `RankSelector` | over 8 | 0.24 | 2.03 | 3.09 |

A sort-based range join was not built: it needs an operator with its own spilling. One bin size would
need statistics that footers lack, and address ranges differ in width by a factor of millions. So each
range picks its own power of 16.

A tree of a frame's values would be logarithmic, but its memory grows with the frame, and the window
operator has nothing revocable. `RankSelector` keeps 16 KB around the percentile and reads the frame
again after a drift of 1,024 ranks. A running percentile of sorted values is thus still quadratic, with a
thousandth of the constant. `string_agg` over a moving frame still sorts each frame.

## Constant factors

Seconds for 6 M rows and a new seed, on 8 idle cores, in a fresh cluster. Commits 18a912c and 5ce3ade alternate.

| Change | Before | After |
|---|---|---|
| A struct field is a scan column | 0.49, 0.48, 0.44 | 0.05, 0.05, 0.04 |
| `sum(x) OVER ()` as a join | 0.76, 0.76, 0.75 | 0.22, 0.27, 0.16 |
| JSON paths scanned in place, without a Jackson parser per row | 3.23, 2.83, 3.60 | 1.13, 1.01, 1.09 |
| Numeric date patterns on bytes | 0.75, 0.66, 0.54 | 0.33, 0.36, 0.30 |
| Conditional distinct counts share their argument | 1.63, 1.56, 1.36 | 0.88, 0.83, 0.89 |
| Percentiles of a histogram | 0.91, 0.74, 0.71 | 0.86, 1.05, 0.66 |
| CPU seconds of 16 shapes | 121, 106, 116 | 94, 91, 87 |

The histogram gains nothing there, where compilation dominates. On a warm cluster and 2 M rows it took
0.28 s instead of 0.36. It stays because a hot group's rows are no longer sorted by one task.

## Not done

- `java.util.regex` found groups in 40 to 142 ns where SafeRE took 159 to 412, but needed 722 ns against
  227 for an alternation. Using it would need a step budget and a second engine as the fallback.
- Splitting and exploding strings was the worst remaining shape at 20 M rows: 2.85 s against DuckDB's
  0.75. `split` has since got a byte search, whose gain was not measured alone.

## A wrong guess

999 `lag` calls took 73 s to explain. The order of windows and projections seemed the cause, and rewriting
it left 44 s. Column pruning had put a projection between windows with equal keys, so they never shared an
operator, in small queries either. Planning them as a group takes 3 s. Single runs on a busy machine.
