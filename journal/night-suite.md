# Five nights, timed by one command

## Problem

Willow was twice as fast as DuckDB on the nightly workload, on which it had been tuned, and 1.1 to 1.3 times on nights that it had
not seen. One workload therefore says little. The TPC-DS timings also ran without checking their outputs.

## The nights

`speed.nights` runs nightly, telemetry, payments, parcels and TPC-DS. Parcels is new. It has the eight shapes that were the most costly on the
unseen nights, and was written before any tuning for them.

Checking TPC-DS needed three changes. Each job gets a total order, because most queries end in `LIMIT 100` with ties. The checker
accepts a decimal where DuckDB has a double, to 1e-4. Query 49 divides doubles, since it ranks quotients whose ties depend on the rounding.

| Alternative | Why not |
|---|---|
| Store the money columns as doubles | Removes decimal arithmetic from the benchmark, and makes DuckDB's sums depend on their order |
| Use the outputs of release 0b763326 as the reference | Checks Willow against itself |
| Use Spark's outputs as the reference | DuckDB's timed runs would need a second reference |

## Baseline: 0b763326 against DuckDB 2.0.1

`--size 0.25 --seed 4177`, 32 idle cores (AMD EPYC), 64 GB for each engine, one worker, new JVMs, three alternating runs, all outputs checked.
These nights are shorter than the minute that the target asks for, so warm-up counts for more than at full size.

| Night | Willow, s | Median CPU, s | DuckDB, s | Median CPU, s | Speedup of the medians |
|---|---|---|---|---|---|
| Nightly | 13.3, 15.6, 14.9 | 381 | 29.4, 31.9, 25.9 | 758 | 1.97 |
| Telemetry | 10.7, 9.8, 9.5 | 229 | 13.1, 13.6, 9.9 | 283 | 1.34 |
| Payments | 16.9, 15.1, 15.8 | 385 | 17.2, 26.1, 16.4 | 416 | 1.09 |
| Parcels | 17.0, 16.0, 15.5 | 446 | 26.5, 25.2, 23.1 | 756 | 1.58 |
| TPC-DS, scale factor 15 | 15.5, 15.6, 13.8 | 388 | 15.1, 15.4, 13.0 | 436 | 0.97 |

The geometric mean is 1.34, against a target of 3. Willow keeps 73 to 87% of the cores busy, so most of the gap is CPU time per row.

Generating the five nights took 3.5 minutes, and the reference results another 3.5. One pass of one engine takes 2 to 3 minutes with its checks.
A wrong guess: we expected parcels to be Willow's worst night, as its models were. TPC-DS and payments are worse.
