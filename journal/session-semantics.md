# Time zones, ANSI mode off, and interval types

## Problem

Spark 3 jobs run with `spark.sql.ansi.enabled=false` and in their cluster's time zone, and both were
refused. TIMESTAMP and TIMESTAMP_NTZ were one type, so Spark read Willow's timestamps as NTZ.
`date - date` was a number, so `(b - a) / 2` was silently 1.5, where Spark has
129,600 seconds. Files in Spark's legacy calendar read `0001-01-01` as `0000-12-30`.

## How a setting reaches a kernel

| Option | Decision |
|---|---|
| A field on every `Call` | Not built: the optimizer rebuilds calls in dozens of places, and each could drop it silently |
| A setting per job or stage | Not built: a view keeps its own settings, so one stage has several. Pruning rules such as "a cast of DATE to TIMESTAMP multiplies by a day" would become wrong without any change to them |
| Rewrite into existing calls, such as `hour(from_utc_timestamp(t))` | Not built: casts inside nested values, JSON and truncation in an overlap have no such form |
| `TRY(call)` around a call | Not built: a rule that moves the inner call alone would bring its errors back |
| One function, `CONFIGURED`, that carries the inner function and its mode as literals | Chosen |

An ordinary call means ANSI and UTC in every session, so the optimizer needed no change, and the default
path runs the same loops. The binder learns the settings from a `ScopedValue`: implicit casts are made in
static helpers that about thirty classes call. The cost is that the optimizer does not look into a
configured call. Constant folding does, so bounds such as `current_date() - 1` still prune.

The arithmetic loops stop at an exceptional row. Outside ANSI mode the caller wraps or nulls that row and
resumes, so there is one loop per operator, not three. `TRY_DIVIDE`, `TRY_TO_TIMESTAMP` and two URL
functions became the mode TRY of their plain functions.

## Speed of the default path

`max(expression)` over 20 million Parquet rows, one worker of 4 cores, best of 5 alternating runs in
milliseconds. The machine was busy, so only the ratio within a run means anything. "First" also has other
changes of that day.

| Expression | 35ed558 | First | 35ed558, second run | Final |
|---|---|---|---|---|
| `date_trunc('hour', ts)` | 162 | 197 | 278 | 286 |
| `date_format(ts, ...)` | 478 | 602 | 652 | 670 |
| `to_timestamp(s, ...)` | 505 | 586 | 711 | 666 |
| `bigint(ts - constant)` | 194 | 250 | 257 | 199 |
| `int(n)`, which every rank now takes | 238 | 247 | 308 | 159 |
| `from_utc_timestamp` | 440 | 247 | 453 | 294 |

The guess that a cached offset makes UTC free was wrong: its range checks cost 16 to 26%. A branch for UTC
removed that. The cache of the last transition range is what made `from_utc_timestamp` faster.

## Intervals

They were structs of months and microseconds that only the planner knew, so they could be neither stored nor
printed. They are now INT32 and INT64 types, and sorting, joining and grouping needed no code.
`REINTERPRET` turns one into its number at no cost. An interval of both months and days stays a struct.

## Parquet

Spark states the calendar and the interval types in key-value metadata, which follows the row groups in the
footer, and the footer is streamed. Deferring every visitor to the end would have held all row groups on the
heap. So a byte search for `org.apache.spark.` decides whether a first pass reads that metadata. Files of
other writers, which have the largest footers, pay only for the search. Statistics below 1582 or 1900 lose
their lower bound unless the file says that it is proleptic, so pruning does not depend on the rebase mode.

Stored tables have TIMESTAMP in the catalog and files that are not adjusted to UTC. The declared type decides,
as in Spark, so they need no migration.

## Regular expressions

`java.util.regex` had been rejected because its stack overflow depends on the JIT compiler, which would make a
retry differ. It now runs only the patterns that the linear-time matcher refuses, over a `CharSequence` that
counts reads and, every 256 reads, stack frames. Both counts are the same in compiled and interpreted code. That
replaced the rewriting of lookarounds at the ends of a pattern, which covered none of the five in
the reported cases.
