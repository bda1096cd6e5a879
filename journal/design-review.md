# Design review

Three reviews, each by a model that wrote none of the code that it reviewed (model-reviewed).

## First review: release 0.1.0

It read the Parquet, S3, Raft,
catalog and job-ordering code against the sources below, and used the product on three workers of
256 MB with files from pyarrow. The operators, the arbiter and the scheduler were exercised but not
read. Each finding was reproduced unless it says otherwise.

### Sources

| Subject | Opened |
|---|---|
| Parquet | `parquet.thrift`, `LogicalTypes.md` and `Compression.md` of apache/parquet-format, commit c71c5ef |
| Raft | Ratis 3.3.1: `ServerState`, `SnapshotManager`, `SnapshotInstallationHandler`, `SegmentedRaftLog` and its worker |
| S3 | The request and signing source of aws-lightweight-client-java 0.1.24, and the note on S3 paths in the Signature Version 4 test suite. Errors came from a local mock, not from AWS |
| Calcite | Operator precedences in `SqlStdOperatorTable`, and about 70 queries compared with a running Spark |

### Fixed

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

### A table of 1,000 columns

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

### Assumptions that hold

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

### Open at that release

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

### Structure

No source file exceeds 600 lines. Apart from the benchmarks' headers, the repeated passages that were
examined were constructors, accessors and test set-up; two test catalogs were merged.

## Second review: the changes since 0.1.0

It read the page pool, the arbiter and its task scheduler, sort, hash join and hash aggregation, the new
window evaluators, the shuffle, TLS, the job driver and admission, the query rewrites, scripts, results and
exports, and Raft recovery. It did not read task placement, the simulator or most scalar functions. About 100
queries were compared with DuckDB and 55 with a running Spark. Each fixed defect was reproduced and has a test.

### Fixed

| Kind | Finding | Change |
|---|---|---|
| Data loss | A flipped bit in the length of a Raft entry looked like a torn write, and Ratis dropped every later entry. The rejoin guard protects a group, but a single coordinator would start with an old catalog | A valid entry behind the damage marks the log as lost |
| Hang | A merger that failed while combining runs lost them. The sender's retry was acknowledged as a duplicate, so nobody reported the failure | The merger reports it |
| Failed task | A sort's merge reserves each run's largest page. A revocation took that slack without a callback, and the next wide row ended the attempt | The merge stops when its grant shrinks |
| Wrong result | Windows, `rand()` and `uuid()` listed before `explode` saw its input rows | Generators bind first. A first fix did so in aggregating queries too, where Spark applies them last |
| Wrong result | `rand()` at the same text offset in two views gave equal values, so a 50% sample of a 50% sample kept 50% | The seed includes the view's name |
| Wrong result | The rewrite of an outer range join groups the left values, which merged -0.0 with 0.0 | Not applied if the condition can tell them apart |
| Failed job | `ON a OR (guard AND CAST(s AS INT) = b)` computed the derived key before the guard | Conjuncts of one input become filters |
| Blind spot | The watchdog did not see tasks that poll | It reports when no task uses scratch or pins a page. One polling task beside working ones is still unseen |
| Blind spot | Benchmarks passed with a worker above its memory limit | `run_willow.py` and `compare.py` fail |

The page reserve for victims and the rule that a broadcast builder is not paused now have tests. Each fails
when its mechanism is removed.

### Assumptions

| Subject | Source opened | Result |
|---|---|---|
| Raft | Ratis 3.3.1: `SegmentedRaftLogReader`, `LogSegment`, `ServerImplUtils`, `FollowerInfoImpl`, `StateMachineUpdater` | The frame layout and the workarounds (commit index without a previous entry, appends with an equal first index, lowering a match index) agree with the source. A corrupt entry does not always throw: see above |
| Parquet | `parquet.thrift`, commit c71c5ef | `min_value` and `max_value` are used only with `column_orders`, which the writer sets; `min` and `max` only for types with a signed order |
| S3 | The API reference of `AbortIncompleteMultipartUpload` | The staged uploads of a dead coordinator stay until a lifecycle rule removes them. The docs say so |
| Calcite | 1.42.0: `SqlParserUtil` | It folds a sign into a numeric literal, as `CalciteInput` assumes. Twelve queries on precedence agreed with Spark |

Partial page reads skip the page checksum, but only for shuffle blocks, whose length and content have checks of
their own; results and dictionaries are read as whole pages.

### Changed tests

Every change to an existing test since 0.1.0, and the whole history of `bench/faults`, was compared with its
predecessor.

| Test | Change | Verdict |
|---|---|---|
| `ledger.py` | Accepted "report has expired" at any time, and then ignored the first error too | Weaker. It is now accepted only after 25,000 jobs, and no other error is |
| Push merging | No longer waited for the repeated push before checking that nothing was published | Weaker; restored |
| `NightSimulationTest` | An exact task count became a lower bound | Weaker; restored |
| Flipped shuffle bits | Less compressible data, because the compressed shuffle no longer spilled | As strict: same assertions |
| `InvariantChecker` | Allows a failed job | As strict: only in the new test that expects one |
| `ProcessLimitTest` | Lower pool floor | Follows the design change |
| Random queries, wide aggregate states, `CompilerMemoryTest` | Fewer oracle errors allowed, a lower bound on spilling, more code compiled | Stricter |

`RaftNodeTest` could hang while closing, because its direct calls were not interruptible as sockets are.

Four more differences from Spark were closed afterwards. `try_divide` returns NULL on a decimal overflow. The other
three gave other values silently and now fail with a remedy: `CACHE TABLE` with unseeded random values, a NULL key in
a comparator of `array_sort`, and a correlated subquery that can distinguish an outer -0.0 from 0.0.

### Open after that review

- A flipped bit in the very last Raft entry still equals a torn write. That matters only with one coordinator.

### Structure

Of ten identical passages, two were logic and are now shared (`ForwardingTaskContext`, the sort tests'
set-up). `ShuffleTest` was split. `PagePool` has about 670 lines and stays whole: it is one state machine
under one lock.

## Third review

It read the export, S3 and Raft recovery code, the job driver and job table, task placement, prediction, stage
sizing and skew splitting, and the verdicts of `bench/faults`. It did not read the simulator.

### A kill while an export publishes

| Option | Result |
|---|---|
| Rename a staging directory | Not built: impossible on S3, on a mount point and at an allowed path's root, and it replaces the directory's permissions |
| A `_SUCCESS` file | Not built: readers do not look for it |
| An invalid `part-00000` that the real one replaces | Not built: the docs promise that this file implies a complete export |
| **An invalid `part-incomplete-ID.parquet` during publication** | Spark 4.1.2, DuckDB, pyarrow and Willow all fail on it and name it. It costs two more directory syncs, which were not timed |

The marker also tells the next export that it may replace the files. The first design had a race, which the old
code shared: a paused exporter that resumed and rolled back deleted its successor's files of the same names. A
successor now deletes all staged files first, and an exporter whose staged file is missing touches nothing.
`ExportDirectoryTest` suspends an export before each of its storage calls. Two exports that really run at once could
still mix (fixed in fault-testing.md). The fence on S3 needs a server that lists uploads by prefix, as SeaweedFS does.

In three trials all coordinators were killed after 8 to 14 of 600 files had appeared. DuckDB failed on the directory,
and after the restart the waiting client completed the export with the right rows.

### A flipped bit in the last Raft entry

Ratis preallocates zeros, so a torn frame has zeros for a suffix or for a whole sector. Any other invalid frame now
counts as corruption. A checksum may end in zeros by chance, so its other bytes must be right; and a flipped length
is found by trying each of its bits. Correcting single bits through the CRC was rejected: a torn entry of 7 MB would
be "corrected" with a probability of 1.3%. `RaftDirectoryTest` flips every bit of two entries. Damage still passes
for a torn write if it zeroes a sector, or hits a last entry that has a sector of zeros.

### S3

Sources: the API model and retry rules in botocore 1.43.107, and `Request`, `RequestHelper`, `Retries` and
`XmlElement` of aws-lightweight-client-java 0.1.24. Tests use a scripted server and SeaweedFS, not AWS. The defects
were found by reading.

| Subject | Specification | Finding |
|---|---|---|
| Completing an upload | A 200 response may hold an error, which must be retried | Fixed: it was detected but not retried |
| Retries | `RequestTimeout` is transient | Fixed: as a 400 it failed the job and blamed the settings |
| Listing | A 200 response may hold invalid XML | Fixed: it was an internal error |
| Paging | A page may have fewer keys than requested | Held for directories. Fixed for the lookup of one object |
| Key encoding | XML cannot carry every key; `encoding-type=url` can, and the response says if it applies | Fixed: the parser also trimmed keys |
| Conditional reads | `If-Match` gives 412; an ETag need not be an MD5 | Held. The check for servers that ignore it compared a substring; fixed |
| Errors | The code is in the body | Fixed: a read dropped it, so an archived object blamed the keys, and every 404 blamed the bucket |
| Multipart limits | Parts 1 to 10,000, of at least 5 MB except the last | Held: 8 MiB parts, files of 128 MB |
| Signing | | Held. The library misparses a query parameter without a value unless it is last, which `S3FileStore` observes |

### Test mechanisms

| Mechanism | Verdict |
|---|---|
| The soak's thresholds | They show less than 5% an hour in a two-hour run, not zero: 6 MiB an hour outside the pool passes, and an earlier run's 128, 129, 130, 131 MiB did. The disk mean includes erased disks, which dilutes a leak. The report now marks a series that rises in every quarter. The check passed if no process had been sampled throughout, and skipped temporary files; both are fixed |
| A remote cluster hashes its own large tables | Sound for comparing a faulty round with an undisturbed one. Among 300,000 rows it detects one unit in the last place, NULL against `'null'`, and values swapped between rows. It missed a microsecond, because `to_json` prints milliseconds; fixed. Row order is checked only with a shared file system |

### Structure

The longest methods had 124, 108, 92 and 81 lines. The first and third are tables of functions and keywords. The
others were split (`DistinctExpansion`, `FromBinder.joinInputs`), as were `AggregateRewriter`, `JobDriver`
(`JobPreparation`) and `RaftNode` (`RatisSettings`). Of nine identical passages, one was test set-up and is shared; the
others that were opened are accessors. Three library versions were declared twice. One method was unused.

## Review of placement and the simulator

A model that had written neither read the `scheduler` module, the worker's admission and `willow simulate`. The first
four findings were reproduced by tests that failed before the change. The others come from reading or profiling.

| Kind | Finding | Change |
|---|---|---|
| Wrong ranges | Splitting a partition computed `part * mapCount` in 32 bits. Above 46,340 map tasks, the parts did not cover the maps | 64 bits |
| Placement | The queue was predicted as CPU time per core, so one long task made a worker with 47 idle cores look busier than a full one | With a core idle, a neighbor counts only while the two overlap |
| Weak baseline | Without predictions, integer division made every task count below the core count look like zero | Floating point |
| Delay | If the four sampled workers were too small for a task, it waited 250 ms and sampled again | Up to 64 draws for four eligible workers |
| Wrong prediction | A coordinator keeps the stages of 2,000 ended jobs. `run --report-stages` asked at the end, and `simulate` silently left out the other jobs | Stages are read as each job ends, and missing ones cause a warning |
| Wrong prediction | The simulator bypassed `AdaptiveSlicing`: it split no hot join key and ignored streamed inputs. It saw a hot key only if that enlarged a task, and a critical path only one job deep | Driver and simulator call `sliceStage`; reports have each shuffle's largest partition |
| Wrong prediction | A reducer paid for its segments twice, and a cost omitted from `--costs` was zero | Fixed costs are subtracted first; omitted costs keep their defaults |
| Unfair comparison | Placement and the tasks' demands shared one random generator, so each policy got other tasks | One generator per stage |
| Copies | The simulator had its own slot count, quantum and scratch region count, the last one wrong for small pools | It builds the worker's `MemoryConfig` |
| Cost | Admission and every scheduler call walked all tasks under the worker's lock | See [simulator](simulator.md#speed) |
| Structure | `Model` named both inputs and mutable state, and one class was clock, coordinator and report | `*Model` records, `Simulated*` state |

Open:

- A driver's profile scales a scan's memory with its input, although that memory hardly depends on it.
- A job has at most 4,096 partitions, so the reducers of a 3 TB sort get 790 MB each instead of 64 MB.
- The simulated coordinator repeats the driver's order of calls. It has no job affinity, locality or push merging.
