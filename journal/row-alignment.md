# One row order for all order-dependent calls

## Problem

P2 forbids arrival order, so each order-dependent aggregate ordered by its own value. Each result was
valid by itself, and together they described rows that do not exist:
`map_from_arrays(collect_list(id), collect_list(type))` paired two separately sorted lists. The same held
for `first(a), first(b)` and for `max_by(a, time), max_by(b, time)` with tied times, which are Spark's
idioms for deduplication. The random queries could not find this: they avoid order-dependent results.

## Options

| Option | Cost |
|---|---|
| Document it, as 0.1.0 did for `first` | Silent wrong results in existing jobs |
| A row number before the aggregation | A sort, and no partial aggregation. Not built |
| Each call orders by the values of the calls before it | State grows with the square of the call count. Not built |
| One call on a struct of all values | Chosen |

Three calls over 8 million events, grouped by user, on two 256 MB workers of a shared, busy machine; six
alternating runs. The separate calls are written so that they do not merge.

| | Separate | Merged |
|---|---|---|
| `max_by` | 1.29-1.57 s | 0.98-1.36 s |
| `first` | 0.52-0.72 s | 0.93-1.15 s |

`first` takes 1.8 times as long, because each row is encoded. `any_value` promises no common row, so it
stays separate and fast.

## References to a CTE

Windows and limits break ties by the columns that are read. Two references to one CTE read different
columns, so a join on its `row_number` paired different rows. Ordering by all columns would end column
pruning. Instead each reference reads the union of their columns. References create their columns in the
same order, so corresponding ids differ by a constant. Struct fields get their ids later, so below such a
window the whole struct is read.
