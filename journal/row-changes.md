# DELETE, UPDATE and MERGE

## Problem

Most real Spark jobs that Willow refused either wrote outside its store or changed rows. The
statements had to spill like any join, survive a new driver, and work alike on managed and Iceberg tables.

## Decision: copy-on-write, as two ordinary queries

The planner builds two syntax trees and hands them to the normal binder, so there is no MERGE operator.

1. The file query reads the columns of the conditions and returns the distinct names of affected files.
   It also does Spark's cardinality check, as a count per file name and row id. Only keys flow there,
   which is cheaper than checking the wide rows of the second query, and it fails before anything is written.
2. The row query reads only those files. Matched rows come from a left join, and inserted rows from an
   anti join of the source with the target's keys.

| Option | Why not |
|---|---|
| One full outer join, as in Spark | It cannot broadcast the source, so it always shuffles the wide target |
| Position deletes from one query | Writes far less, but managed tables would need delete files, and every later scan pays for them. Not built |
| One query with a runtime filter on the file name | The scan cannot skip whole files by a join's keys, and the commit needs the list anyway |

## Rewriting in place

`bench/lake/merge.py`: 20 million rows of 9 columns in 10 partitions, 1% changed in all files, one key with
0.3% of the rows. One worker or `local[8]`, 8 cores, 8 GB. Seconds of four consecutive merges; the first
is cold. All give the same checksum. Willow's include the start of the command line. The machine was
busy throughout (load 13 to 100 on 32 cores), and each line is one run.

| Engine | Cores | Seconds |
|---|---|---|
| Spark 4.1.2, Iceberg copy-on-write | Reserved | 31.7, 26.7, 23.7, 21.9 |
| Spark 4.1.2, Iceberg merge-on-read | Reserved | 18.7, 14.4, 13.9, 11.2 |
| Willow, managed table, ordinary write | Shared | 12.4, 9.0, 8.9, 8.1 |
| Willow, managed table, in place | Shared | 4.1, 2.8, 3.0, 3.4 |
| The same | Reserved | 3.1, 2.3, 2.2, 2.2 |
| Willow, Iceberg table, in place | Reserved | 3.5, 2.6, 2.3, 2.1 |

The ordinary write shuffled all rows twice: once because a union of a scan and a shuffled branch
repartitions both, and once for the range sort that clusters partitions. Neither is needed for rows
that come from a file of one partition and keep their partition columns. `InPlaceRewrite` writes them in
the scanning task, which also keeps each file's row order and therefore its statistics.

The inserted rows were the obstacle, since a job has one writing stage and a scanning stage can read
other stages only as broadcasts. They are broadcast, joined with `range(1)` so that exactly one task
has them, and sorted there. That is safe because they are at most the source's rows, and the plan applies
only if the source is broadcast already. Otherwise, and if an assignment changes a partition column, the
ordinary write remains.

Later, on a virtual machine of 8 cores, with three seeds and the engines alternating. Each seed's checksums were equal. These are the
ranges of the first merge, and of the other three:

| Engine | First, s | Later, s |
|---|---|---|
| Willow, managed | 3.0 to 4.0 | 2.2 to 2.9 |
| Willow, Iceberg | 3.6 to 4.1 | 2.7 to 3.2 |
| Spark, merge-on-read | 18.4 to 19.1 | 12.1 to 16.8 |
| Spark, copy-on-write | 36.8 to 41.0 | 29.5 to 34.7 |

## Traps

- **The source is evaluated twice.** Ties under `LIMIT` or `row_number()` are broken by the columns that a
  query reads, and the file query reads fewer. It could pick another row than the row query, whose match
  would then be in an unread file and be inserted again. An always-true filter over all source columns
  makes both read the same ones.
- `WHEN NOT MATCHED BY SOURCE` must not see the source's columns, or `SET v = v + 1` is ambiguous. Its
  rows come from an anti join of their own.
- The random test found one difference in its first 159 statements, twice, and it is Spark's: with
  `BY SOURCE` clauses but no `WHEN MATCHED`, Spark skips the cardinality check and writes an unchanged
  row once per matching source row. A further 360 statements on managed and Iceberg tables, after the
  in-place rewrite, showed none: 352 gave equal rows, and 8 failed the cardinality check in both.

## Column rules and real DDL

`CHAR`, `VARCHAR`, `NOT NULL` and `DEFAULT` are table properties that the planner applies, so no connector
or stored format changed. Spark ignores `NOT NULL` on Parquet tables; Willow enforces it everywhere,
because a failed write is a refusal and an ignored constraint is silent.

Running the DDL of Wikimedia's `analytics-refinery` showed that a table's `COMMENT` reached the CSV option
`comment`, as both were one property map. That refused most of the tables, and a comment of one character
would have dropped rows. No test of ours had both a comment and a location.

After that fix, 115 of its 179 `CREATE TABLE` statements ran, with variables and locations replaced. Of
the rest, 60 declare Avro files, which Willow cannot read. Its other statements were only parsed and
checked up to their first missing table: 288 got that far, and 48 register Java functions or jars.
