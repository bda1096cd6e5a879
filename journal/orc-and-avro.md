# ORC and Avro within the pool

## Problem

Lakes that Hive and Spark have built keep tables in ORC and Avro. A worker of 256 MB has a heap of 48 MB, and every large buffer must
be granted by the pool before it is allocated. Format names were also tested for in seven modules, so a new format meant edits in all.

## Options

| Option | Finding | Decision |
|---|---|---|
| `orc-core` | It resolves to 62 MB with Hadoop, and buffers whole stripes on the heap. Not built | Rejected |
| `orc-format`'s protobuf classes | Parsing a whole footer or the stripe statistics takes heap in proportion to columns times stripes | Used for single messages, within a walk over the fields |
| Avro's `DataFileReader` | A block and its records are on the heap, and a writer chooses their size. Not built | Rejected. The library parses and builds schemas, and encodes defaults |
| A second columnar scanner for ORC | The fallback to one column at a time was the hard part of the Parquet reader | `RowGroupScanner` is shared, behind `RowGroup` |
| A buffer per ORC stream in the writer | 3 or 4 streams of 128 KB per column must be revocable | Each batch is encoded into unpinned pages, and compressed at the end of the stripe. The writer takes no grant |

An Avro scan takes no grant either. Blocks of up to 2 MB are decompressed whole, and larger ones through a window of 128 KB.

## Scan cost

`lake.format_scans` takes `max` of all 14 columns of 10 million nightly events (seed 4711) on one worker of 2 cores and 1 GB. The host
had a load of 40 to 90 on 32 cores, so the worker's CPU time is the better measure. Each figure is a median of five alternating runs,
relative to zstd Parquet from the same writer, which took 1.7 to 1.8 s.

| Files | First version: CPU, wall | Final: CPU, wall |
|---|---|---|
| Spark's ORC, zstd | 1.53, 1.27 | 1.39, 1.36 |
| Spark's ORC, zlib | 1.78, 1.56 | 1.64, 1.61 |
| Willow's ORC, zstd | 1.39, 1.32 | 1.19, 1.20 |
| Willow's ORC, zlib | 1.45, 1.43 | 1.29, 1.33 |
| Avro, Snappy | 3.0, 2.5 to 2.9 | Not measured again |

The target of 1.5 holds with the same codec. It is missed by Spark's zlib files against zstd Parquet; the two ORC rows differ only in the codec.

The final version unpacks integers by width, expands booleans eight at a time, measures a dictionary in steps, and keeps the per-batch methods
from being inlined. These were measured only together, on Spark's files. Willow's files also gained dictionaries: alone, the column
`user_agent` had cost 55 ns per row without one, against 12 ns in Spark's file. They are still 30% larger than Spark's (331 and 255 MB).
The likely causes are zstd level 1, the missing patched runs, and dictionaries that are too small for the URLs.

Parquet did not change: in three alternating runs, a scan of Spark's files took 1.83 to 1.99 s of CPU at 0b763326 and 1.73 to 1.98 s afterwards,
and a copy from a cold JVM 6.1 to 6.3 s and 5.9 to 6.8 s.

A worker of 256 MB and 4 cores that copied ORC to Avro, Avro to ORC and Parquet to Parquet at once peaked at 229 MB.

## The zone of ORC's timestamps

ORC stores a local time, and Spark converts it with the default zone of its JVM.

| Zone | Outcome |
|---|---|
| The session's | Differs from Spark whenever a job sets `spark.sql.session.timeZone` |
| The file's, which keeps the instant | Differs for files from another zone, and leaves open which zone to write |
| The default of the node's JVM | The first version. The launcher fixes it to UTC, so Spark in Los Angeles read Willow's timestamps 7 hours late |
| The host's, decided by the coordinator, or `orc.timezone` | Chosen |

At first the launcher passed its own zone at every start. A `restart-node` from a shell with another `TZ` then shifted Willow's own tables, by 9 hours in the reproduction. The first start now stores the zone. `cluster init` does not, since it may run on a machine in another zone than the cluster's hosts.

## What the comparisons found

- Hive's Avro reader fails at a CHAR column unless the file states its length, and takes every timestamp for milliseconds. Hence `avro.hive-serde`. The same failure was reproduced for a VARCHAR inside an array. Willow's types have no nested lengths, so a write could not enforce them either; a metastore table with one is now read-only, as `CREATE TABLE` already refused them.
- A column's `DEFAULT` was applied wherever a file lacked its name, which would have replaced the values of `_col0` files and of aliased
  Avro fields. The format now answers whether a file has a column.
- With `orc.proleptic.gregorian`, Spark's files of 32,000 rows differed from their source before 1582, and those of 1,000 rows did not. The
  likely cause is that its writer converts only the first batch. Willow writes the hybrid calendar, as Spark does by default.
- Spark returns the entries of an Avro map in hash order, which first looked like a bug in the writer.
- Of Apache's 57 example ORC files, 41 equal pyarrow's reading in their first 100,000 rows. Two copies of one file differ in a column of Hive 0.11
  decimals, which have no declared scale: pyarrow keeps 6 digits, and Willow 10. The other 14 are refused: corrupt, empty, encrypted, transactional, of an unreleased version, or with rows that are no struct.

A dictionary that gets no grant is read from spillable pages, entry by entry. With two dictionaries of 13 MB and a pool of 5 MB, 300,000 rows
were right but took 91 s, because nearly every entry came from the spill disk. Sorting each batch's indices would be the next step.
