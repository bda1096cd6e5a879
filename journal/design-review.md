# Design review

A model that wrote none of the code reviewed it (model-reviewed). It read the Parquet, S3, Raft,
catalog and job-ordering code against the sources below, and used the product on three workers of
256 MB with files from pyarrow. The operators, the arbiter and the scheduler were exercised but not
read. Each finding was reproduced unless it says otherwise.

## Sources

| Subject | Opened |
|---|---|
| Parquet | `parquet.thrift`, `LogicalTypes.md` and `Compression.md` of apache/parquet-format, commit c71c5ef |
| Raft | Ratis 3.3.1: `ServerState`, `SnapshotManager`, `SnapshotInstallationHandler`, `SegmentedRaftLog` and its worker |
| S3 | The request and signing source of aws-lightweight-client-java 0.1.24, and the note on S3 paths in the Signature Version 4 test suite. Errors came from a local mock, not from AWS |
| Calcite | Operator precedences in `SqlStdOperatorTable`, and about 70 queries compared with a running Spark |

## Fixed

| Kind | Finding | Change |
|---|---|---|
| Wrong result | A job that read a stored view ran before the job of its run that wrote the view's table | Job ordering expands views |
| Wrong result | After a syntax error in `INSERT OVERWRITE t`, readers of `t` committed stale rows | The target is recognized, also with dots and quotes, so they are skipped |
| Wrong result | A Delta Lake directory was read as plain Parquet, replaced rows included | Refused, as is Hudi |
| Wrong result | `:name` in a view took the value of each later reader's parameter | Refused at creation |
| Wrong result | `SELECT 1 /* a /* b */ + 1 -- */` was 2; Spark gives 1 | Comments nest |
| Wrong result | TIME columns of different units were merged unconverted | Always microseconds |
| Data loss | `CREATE OR REPLACE VIEW t` deleted the table `t` | Refused, and the reverse too |
| Durability | Ratis does not sync a received snapshot, and an export did not sync its directory. From the source only | Both are synced. Ratis purges its log concurrently, so a short window remains; the rejoin guard keeps it safe |
| Crash | Four imports of a file with 10,000 row groups ended all three workers with `OutOfMemoryError` | A scan holds the metadata of about 1,024 chunks |
| Crash | With the cluster directory on tmpfs, a spilling worker died: its cgroup is charged for its files | No cgroup there, and a warning |
| Failed job | pyarrow put twelve values of 8 MB into one dictionary page | `PagedDictionary` |
| Failed job | A struct of 300 fields needed all of their pages at once | `StructPartsReader` |
| Refusal | A list that was empty throughout one file has Arrow's null type, and conflicted with other files | The null type merges at any depth |
| Secret | An S3 error body, which can repeat the session token, went into the job's error | Only the error code is reported; statuses 301 and 400 name the settings |
| Refusal | `file:` URIs, `COMMENT`, and NULL or boolean values in `PARTITION` | Accepted |
| Message | Ratis splits its directory at commas, so start-up failed obscurely | Refused with the cause |

## A table of 1,000 columns

Importing 30,000 rows (one row group, 199 MB) is one task. The scan spools ranges of rows, and each
range decodes every dictionary again. These are single runs on a loaded machine, not alternated.

| Variant | Seconds | Spilled |
|---|---|---|
| Ranges of 12 MB, each after a refused attempt to read all columns at once | 19.0, 19.3 | 64 MB |
| One range for all rows | 33.7, over 40 | 301 MB |
| **Ranges of a third of the grantable memory; no new attempt until that is twice what was refused** | 12.1, 12.0 | 0, 24 MB |

The first guess, that decoding once must win, was wrong: a thousand readers fetch the spilled range
in 8 KB pages. The two parts of the chosen variant were measured only together. Repeated Snappy
decompression is still a fifth of the CPU time.

## Assumptions that hold

- Parquet: pruning is right for NaN, both zeros, FLOAT against DOUBLE, and unsigned string order.
  Version 1 pages may split a row, since Willow writes no page index. Spark computes the same checksum
  as Willow over an export with nested columns and a 1 MB value, and pyarrow reads it.
- Ratis: the log is synced before its flush index advances, and the rejoin guard derives a node's last
  entry exactly as `ServerState.getLastEntry` does.
- S3: each key segment is encoded once, and the signed path is not normalized.
- Calcite only parses. It binds `||` as tightly as `*`, unlike Spark, but every precedence query agreed
  with Spark. The only other differing result, `ROLLUP` over no rows, follows the standard and is now
  in docs/sql.md.
- Twelve concurrent sorts, joins and DISTINCTs over 8 MB values and 1,000 columns all committed.

## Open

- These start and then fail on a 256 MB worker, with the shortfall in the message: `max(v)` with
  `min_by(v, id)` in one query over 8 MB values (each works alone), and an LZ4 page of 100 MB. A wide
  struct inside an array or a struct is still decoded at once, so it should fail the same way.
- Admission does not reserve heap, which the design asks for. Each use has its own bound instead.
- The reader trusts `min_value` and `max_value` without `column_orders`, where the format calls them
  undefined.
- A new driver lists an attached directory again. If files have arrived, the job restarts on the new
  listing, so its result is consistent but not that of its first listing.
- Refused although Spark accepts them: `decode` with search values, `mode`, `NOT NULL`, `INSERT ... BY
  NAME`, `WITH ... INSERT`, `CREATE TABLE ... LIKE`, column lists of views, `GROUP BY a GROUPING SETS`,
  an expression in `LIMIT`, and `ORDER BY` directly after a parenthesized query that has one.

## Structure

No source file exceeds 600 lines. Apart from the benchmarks' headers, the repeated passages that were
examined were constructors, accessors and test set-up; two test catalogs were merged.
