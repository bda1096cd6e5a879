# Expression evaluation

Workers cannot afford to compile code per query, and about 200 functions have to stay small enough
to read. Times are nanoseconds per row from `bin/bench jmh ExpressionBenchmark`. They are single
short runs on AMD EPYC virtual machines and vary by up to 2x, so only large ratios count.

## Two kinds of kernel

Comparisons, arithmetic and calendar fields are generated loops. All other functions are a lambda
that is called per row.

| Kind | Expression | ns |
|---|---|---|
| Loop | `n BETWEEN 25 AND 74`, half selected | 0.9 |
| Loop | BIGINT addition with an overflow check | 2.7 |
| Loops | `CASE WHEN n >= 25 THEN 1 ELSE 0 END` | 5.0 |
| Per row | `timestamp + INTERVAL` | 10.6 |
| Per row | `substring` | 29 |
| Per row, library | `date_format` | 250 |
| Per row, library | `get_json_object` on 70 bytes | 1,300 |

The loops are 3 to 10 times slower than SIMD would allow, and the call per row costs about 8 ns. A
profile says that neither matters yet. Expressions, hashing and gathering together took 13% of worker
CPU on TPC-H at scale factor 10 and 7% on the telemetry workload, and no method among them took over
1%. So there is no Vector API code here.

## Predicates on dictionaries

`url LIKE '%/7/item%'` on 2,048 rows with 500 distinct values:

| Method | ns |
|---|---|
| Every row | 43 |
| Once per entry in each batch | 12.7 |
| Outcomes cached across batches | 1.4 |

The obvious method, evaluating the whole dictionary, is wrong: `CAST(x AS INT)` would fail on an entry
that an earlier filter removed. The evaluator runs the predicate on the first selected row of each
new entry instead. Caches are on the heap, at most 32 KB per evaluator.

Conjuncts keep their order. Reordering them by observed cost would let timing decide whether an error
occurs.

## Conditionals with many branches

At first nothing was released until a batch was done. Each branch of a CASE left its selections in
scratch, so a long CASE fit only after the batch had been halved many times. CASE, AND and OR now
release scratch after each branch. A CASE of 2,500 branches over 300,000 rows on a 256 MB worker went
from 43.9 s to 6.9 s (one run each, on a loaded machine). Its time is still linear in the branches; a
hash lookup for `CASE x WHEN constant` is not built.

## Decimals

`price * (1 - price)` took 30 ns with every row in a 128-bit register. Declared precisions overstate
the values, so a first loop now computes in 64 bits and lists the rows that do not fit: 11.7 ns. The
two figures are from different machines, on which unchanged kernels differed by up to 2x in either
direction.

## Regular expressions

RE2/J was the first choice, as the known linear-time library. It has no DFA. Best of 150 passes over
2,000 URLs, the engines alternating in one JVM:

| Pattern | RE2/J 1.8 | SafeRE 1.1.0 | `java.util.regex` (backtracks) |
|---|---|---|---|
| `^https?://([^/]+)/` | 1,882 | 132 | 70 |
| `item/(-?\d+)` | 1,358 | 289 | 139 |
| `[?&](ref\|src)=([a-z]*)` | 2,169 | 198 | 144 |

SafeRE replaced it; commit 305f7a0 has the RE2/J version. The cost is a DFA cache on the heap. It is
negligible for these patterns and was 3.2 MB for `([ab]*)a[ab]{20}[^ab]`. No reservation covers it, so
many concurrent tasks with such a pattern could exhaust a small worker's heap.

## Large values

Libraries take heap copies, and a 256 MB worker has a 48 MB heap. Case mapping works in 16 KB pieces,
and Base64 and JSON stream. Regular expressions need one `byte[]` copy, so a lock admits one batch with
a value over 64 KB at a time. Arguments that must become a `String` are limited to 1 MB.
