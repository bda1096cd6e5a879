# Journal

One entry per decision: the problem, each option with its numbers, and what failed. Figures describe the code at the time.

## Results

- [Results against the targets](results.md)
- [Results up to 35ed558](results-at-35ed558.md); partly superseded by [results](results.md)
- [Baseline](baseline.md)
- [Tuning the peers under a memory cap](peers.md)
- [Design review](design-review.md)
- [What the fixes cost](cost-of-fixes.md)
- [Outcomes of the recorded bugs and gaps](known-bug-outcomes.md)

## Memory

- [Tasks as coroutines, spilling as unpinning](task-model.md)
- [The page pool: allocation, eviction and spill I/O](page-pool.md)
- [Off-heap access: Unsafe or MemorySegment](native-memory-access.md)
- [Under shared pressure: pause a few, or shrink everyone](pressure-policy.md)
- [Revocation latency](revocation-latency.md)
- [Dividing a small pool among tasks and their operators](small-pools.md)
- [The resident size of workers and coordinators](resident-size.md)
- [Rows with several 8 MB values](wide-rows.md)
- [Collections of any size, and the order of their rows](collections.md)
- [Spilled shuffle output: write it once, read only what is needed](spill-io.md)
- [Many files, a blocked queue, and tasks that crash their worker](split-lists.md)
- [Several disks, and losing one](disks.md)

## Scheduling

- [The job driver and its simulation](job-driver.md)
- [Job order: shortest first, unless a critical path is at risk](job-order.md)
- [Job affinity](job-affinity.md)
- [The fixed cost of a job](job-latency.md)
- [Packing: profiles, baselines, priorities and the simulator](packing.md); continued in [packing-limits](packing-limits.md) and [job-packing](job-packing.md)
- [Why cores idle, and which idle cores packing can fill](packing-limits.md)
- [Admission by marginal benefit](predicted-admission.md)
- [Packing jobs by their shuffle output](job-packing.md)
- [Packing for slow disks](slow-disks.md)
- [Continuations: tasks that end early](continuations.md)
- [Weighted queues](weighted-queues.md)
- [The finish estimate and the history](finish-estimate.md)
- [What the simulator has to model](simulator.md)

## SQL

- [Parsing with Spark's own grammar](spark-grammar.md)
- [The SQL front end: our own binder and optimizer](sql-front-end.md); its parser is superseded by [spark-grammar](spark-grammar.md)
- [Running Spark jobs as they are written](spark-compatibility.md)
- [Time zones, ANSI mode off, and interval types](session-semantics.md)
- [Random queries against a real Spark](spark-differential.md)
- [Reading every difference from Spark's result files](spark-golden-files.md)
- [Random queries against DuckDB](random-queries.md)
- [One row order for all order-dependent calls](row-alignment.md)
- [Join order, and reducing join inputs before the shuffle](join-planning.md)

## Execution

- [Throughput with ample memory](throughput.md)
- [Breadth first: the query matrix and what it found](query-matrix.md)
- [Work that a plan can avoid](avoidable-work.md)
- [Sharing decompressed pages among jobs, and the output codec](scan-cache.md)
- [Scalar functions: loops for usual values](scalar-kernels.md)
- [Shapes of queries that no benchmark had](query-shapes.md)
- [Vector encodings and nested values](vectors.md)
- [Expression evaluation](expression-evaluation.md)
- [Loops that the compiler vectorizes, and loops that it must not unroll](kernel-loops.md)
- [Hash aggregation](hash-aggregation.md)
- [Hash join](hash-join.md)
- [Sort: compressed prefixes, sorted on demand](sort.md)
- [Window: stream, or spool and replay](window.md)
- [Splitting window partitions, and fallback plans](window-splitting.md); continued in [range-joins-and-frames](range-joins-and-frames.md)
- [Quadratic joins, windows and wide aggregations](range-joins-and-frames.md)
- [JIT compilation in workers](jit-compilation.md)
- [JIT warm-up: an ahead-of-time cache of profiles](aot-cache.md)

## Shuffle and scale

- [Jobs that span many hosts](large-jobs.md)
- [A night on 32 hosts](large-night.md)
- [Shuffle](shuffle.md)
- [Sending fewer bytes](shuffle-compression.md)
- [Shuffling at the network's limit](shuffle-network.md)
- [Push-based merging](push-merging.md); partly superseded by [large-jobs](large-jobs.md)
- [TLS between workers](tls.md)
- [The control plane at 1,000 workers](control-plane-scale.md)
- [A thousand workers](thousand-workers.md)

## Tables and files

- [Managed tables with millions of files](table-catalog.md)
- [Iceberg tables](iceberg.md)
- [Lake statements beside Spark](lake-statements.md)
- [DELETE, UPDATE and MERGE](row-changes.md)
- [Directory tables: listing, schemas and text dialects](directory-tables.md)
- [Committing to a plain directory](directory-commit.md)
- [What Willow deletes or replaces outside the managed store](outside-deletions.md)
- [CSV, JSON Lines and S3](text-files-and-s3.md); partly superseded by [directory-tables](directory-tables.md)
- [S3: round trips, CPU and the night](s3-round-trips.md)
- [The Parquet reader](parquet-reader.md)
- [The Parquet writer](parquet-writer.md)
- [Block store and transport](block-store.md)
- [Evolving stored records](stored-formats.md)

## Faults and clients

- [Fault testing on real processes](fault-testing.md)
- [The audit after phases and shuffle copies](fault-audit.md)
- [Two-hour soaks](soak.md)
- [The cost of a fault](recovery-cost.md)
- [Raft with old and erased disks](raft-rejoin.md)
- [Results and exports under faults](result-recovery.md); its exports are superseded by [directory-commit](directory-commit.md)
- [Idempotency keys and retries](idempotency.md)
- [Client latency and streaming](clients.md)

## Bugs

One entry per bug: who found it, its cause, the fix, the test and the cost. The ids in parentheses name the testers' reports, which are not part of the project.

### Open

- [A cached view sees writes to the table of its subquery](bug-cached-subquery-rows.md)
- [A change inside a subquery gives a cached view another time than in Spark](bug-cached-time-of-subquery.md)
- [A cancellation outlives its run's id](bug-cancellation-outlives-id.md)
- [A compaction moved other files to the current partition spec than Spark](bug-compaction-moves-other-files.md)
- [A field of a constructed struct inherits no default](bug-constructed-field-default.md)
- [A worker whose restored disk was full never joined](bug-copied-full-disk-blocks-worker.md)
- [A counted group captured other text in a long string](bug-counted-empty-group.md)
- [CSV tables that were read correctly are refused as ambiguous](bug-csv-dialect-refusals.md)
- [A drained worker had the only copies on a failed disk](bug-drained-with-failed-disk.md)
- [After a failover, a job reads files that have arrived in a directory since its start](bug-failover-lists-directory-again.md)
- [One hung block device silences a worker](bug-hung-device-stalls-reclaim.md)
- [Iceberg writes fail after a fast clock is corrected](bug-iceberg-fast-clock.md)
- [Iceberg writes ignored CLUSTERED BY and accept-any-schema](bug-iceberg-ignored-write-rules.md)
- [A file without a column read NULL instead of its inherited DEFAULT](bug-inherited-default-reads-null.md)
- [A late CREATE TABLE request recreates a dropped table](bug-late-create-recreates-table.md)
- [A late deletion removed a later export's file](bug-late-deletion-hits-export.md)
- [Pages without ORDER BY repeat and omit rows](bug-limit-keeps-first-arrivals.md)
- [A reader did not wait for the writer behind a linked partition](bug-linked-partition-unordered.md)
- [A slow task of a small stage is duplicated only after 40 s](bug-lone-straggler-waits.md)
- [The loss of 1,000 workers stalls a coordinator](bug-mass-worker-loss-stalls.md)
- [A coordinator without a catalog's setting created managed tables in its name](bug-missing-catalog-setting.md)
- [A branch of a multi-insert read what an earlier branch had written](bug-multi-insert-reads-own-rows.md)
- [An overwrite keeps the subdirectories of its partitions](bug-overwrite-keeps-subdirectory.md)
- [A path read of another partition closes a dependency cycle](bug-path-read-false-cycle.md)
- [A leader without workers keeps its jobs while its followers pause repeatedly](bug-paused-followers-keep-leader.md)
- [A query fails beside a slow commit, or beside constant appends to two directories](bug-query-fails-beside-commits.md)
- [Queue shares are inexact on small clusters](bug-queue-share-rounding.md)
- [A drop or rename in a REST catalog takes two requests](bug-rename-is-not-atomic.md)
- [A 256 MB worker exceeds its resident limit](bug-resident-size-beside-wide-rows.md)
- [A leader that resigns for lack of workers is elected again](bug-resigned-leader-reelected.md)
- [With one of three coordinators down, a restart of another stops the cluster](bug-restart-needs-both-peers.md)
- [A job that was queued in a backup committed again after the restore](bug-restored-job-commits-twice.md)
- [A job of a restored backup deleted committed files of a REST catalog](bug-restored-job-deletes-outside-files.md)
- [A restored `DELETE` and `INSERT` lost confirmed rows](bug-restored-reload-loses-rows.md)
- [A started job fails at the row size limit](bug-row-limit-fails-started-job.md)
- [An S3 outage before a node's first reply failed jobs](bug-s3-outage-before-first-reply.md)
- [A join read partitions that its job had not locked](bug-scan-outside-read-lock.md)
- [A single coordinator cannot recover a corrupt log entry](bug-single-corrupt-log.md)
- [A worker's heap limits how much it can spill](bug-spill-limited-by-heap.md)
- [A temporary view lost or swapped columns](bug-temporary-view-columns.md)
- [to_csv differs from Spark for a single NULL and for ten legacy dates](bug-to-csv-unusual-fields.md)
- [A transient read error made intact copies unavailable for good](bug-transient-read-error.md)
- [UPDATE and MERGE copy their condition for each assigned column](bug-update-copies-condition.md)
- [Views of earlier releases returned other rows after an upgrade](bug-upgrade-changes-view-rows.md)
- [The web UI shows false states and figures](bug-web-ui-figures.md)

### Fixed

- [ADD COLUMNS shifted the fields of a CSV table](bug-add-columns-shifts-csv.md)
- [ADD PARTITION hid the rows of an existing partition](bug-add-existing-partition.md)
- [An added column returned the values of another column](bug-added-column-file-name.md)
- [A temporary view returned an added column instead of its own](bug-added-column-shadows-view-column.md)
- [An added host made jobs on attached tables fail](bug-added-host-allows-other-paths.md)
- [aggregate failed for a result of 60 KB](bug-aggregate-string-state.md)
- [A column was NULL in subtotals if its alias preceded ROLLUP](bug-alias-beside-grouping-sets.md)
- [An alias changed a GROUP BY expression that was bound again](bug-alias-in-grouping-key.md)
- [An append of another run kept a failed writer's readers from being skipped](bug-append-hides-failed-writer.md)
- [Appends kept a reader of a directory from finishing](bug-appends-starve-directory-reader.md)
- [asinh of an invalid string was -Infinity](bug-asinh-of-invalid-string.md)
- [A backup that started beside its original lost its files](bug-backup-beside-original.md)
- [The backup procedure omitted `--data-dir`](bug-backup-omits-data-dirs.md)
- [One DOUBLE file rounded the BIGINT values of the others](bug-bigint-widened-to-double.md)
- [A BINARY partition column was read as NULL](bug-binary-partition-value.md)
- [A branch was read with its snapshot's schema](bug-branch-read-with-old-schema.md)
- [A busy table was never compacted, or its compaction made unrelated jobs wait](bug-busy-table-never-compacted.md)
- [CACHE TABLE did not keep current_timestamp()](bug-cached-clock.md)
- [A cached table had different rows in each statement](bug-cached-table-rows.md)
- [A cancellation during a pending commit was lost](bug-cancellation-during-commit.md)
- [A run committed after its cancellation had found nothing](bug-cancellation-misses-pending-submission.md)
- [A cancelled CREATE TABLE AS committed without its files](bug-cancelled-create-commits.md)
- [A job that was cancelled during a failover left its files](bug-cancelled-job-leaks-files.md)
- [A catalog's 405 or 406 hung DROP TABLE](bug-catalog-refusal-status.md)
- [A chunked request waited for room for the largest body](bug-chunked-request-waits.md)
- [SQL read the cluster's secrets and deleted its data](bug-cluster-files-reachable.md)
- [Garbage collection obeyed any catalog](bug-collection-obeys-any-catalog.md)
- [Files on one disk counted as replicated just after their commit](bug-colocated-commit-reported-late.md)
- [An INSERT with a column list swapped struct fields](bug-column-list-struct-fields.md)
- [Commands exited 0 when their output was lost](bug-command-output-lost.md)
- [A committed import was reported as failed](bug-committed-import-reported-failed.md)
- [A compaction left files in an earlier partition spec](bug-compaction-keeps-earlier-spec.md)
- [array_sort ordered ties opposite to Spark](bug-comparator-ties.md)
- [Compressed text lost everything after its first stream](bug-compressed-remainder.md)
- [Concurrent submissions of short scripts exhausted every coordinator](bug-concurrent-submissions-exhaust-heap.md)
- [A condition ran before the scalar subquery that guards it](bug-condition-below-scalar-subquery.md)
- [A grouping key replaced equal literals and parts of expanded functions](bug-constant-grouping-key.md)
- [A coordinator's heap grew for hours](bug-coordinator-heap-growth.md)
- [A coordinator that missed a restore could undo later commits](bug-coordinator-misses-restore.md)
- [Both copies of a file could be on one disk](bug-copies-on-one-disk.md)
- [A recovered coordinator kept its corrupt snapshots](bug-corrupt-snapshots-retained.md)
- [The loss of a third copy left the other two on one disk](bug-corrupt-third-copy.md)
- [The covariance of values above 1e154 was NaN](bug-covariance-of-huge-values.md)
- [CREATE TABLE LIKE lost the format, options and overwrite mode](bug-create-like-loses-clauses.md)
- [Attached CSV codes with a point became numbers](bug-csv-decimal-codes.md)
- [A semicolon in every row became the delimiter](bug-csv-delimiter-tie.md)
- [Other files changed how an old CSV table was read](bug-csv-dialect-of-other-files.md)
- [Attached CSV kept Spark's doubled backslashes](bug-csv-doubled-backslash.md)
- [CSV headers lost a column or became rows](bug-csv-header-names.md)
- [CSV ids became text or were rounded](bug-csv-long-integers.md)
- [A CSV file was read in another file's notation](bug-csv-notation-of-other-file.md)
- [The second header of concatenated one-column files was a row](bug-csv-one-column-header.md)
- [A note beside a table dropped the rows above it](bug-csv-rows-as-titles.md)
- [A copy with a damaged inode counted as intact](bug-damaged-inode.md)
- [Damage to the last log entry passed for a torn write](bug-damaged-last-entry.md)
- [`--data-dir` silently dropped the saved disks](bug-data-dir-drops-saved-disks.md)
- [Workers exited if a link named a data directory again](bug-data-directory-named-twice.md)
- [A comparison with an integer literal rounded a decimal](bug-decimal-compared-with-literal.md)
- [A RANGE frame was empty near a decimal type's maximum](bug-decimal-range-boundary.md)
- [decode without a default had another type than in Spark](bug-decode-default-type.md)
- [A stage of 140 windows disconnected a worker for good](bug-deep-stage-disconnects-worker.md)
- [A deeply nested type wrote a log entry that no coordinator could decode](bug-deep-type-in-log.md)
- [A leader that was paused or partitioned cancelled every coordinator's queries](bug-deposed-leader-cancels-queries.md)
- [A descending percentile took NaN as the least value](bug-descending-percentile-nan.md)
- [A job that did not fit the disks kept resetting or blocking others](bug-disk-pressure-victims.md)
- [Copies stayed on one disk, and no drain ended](bug-disk-separation-stalls.md)
- [A struct field returned the values of a column with a dot in its name](bug-dotted-column-name.md)
- [A drain ignored the files that only a running job's snapshot retained](bug-drain-ignores-snapshots.md)
- [A drain silently lowered the copy count](bug-drain-lowers-copy-count.md)
- [A drain whose files did not fit waited without a reason](bug-drain-without-space-is-silent.md)
- [A drained worker held a running job's only files](bug-drained-with-uncommitted-files.md)
- [A short CSV record read NULL after DROP DEFAULT](bug-drop-default-reads-null.md)
- [DROP VIEW dropped a table of a REST catalog](bug-drop-view-drops-table.md)
- [dry_run => 'True' deleted files](bug-dry-run-deletes.md)
- [A dynamic overwrite kept a failed writer's readers from being skipped](bug-dynamic-overwrite-hides-failed-writer.md)
- [A dynamic overwrite without rows deleted rows](bug-empty-dynamic-overwrite.md)
- [Empty partition values turned into NULL after an upgrade](bug-empty-partition-value-rewritten.md)
- [A full disk published an empty snapshot that prevented every start](bug-empty-snapshot.md)
- [An election on a full disk discarded every intact log](bug-empty-vote-discards-log.md)
- [An old view with two equal constant keys was refused needlessly](bug-equal-constant-keys-refused.md)
- [Two columns of equal value counted as one in ROLLUP and PIVOT](bug-equal-grouping-keys.md)
- [Jobs that started together generated the same uuid() values](bug-equal-job-seeds.md)
- [Two references to a view had the same uuid() values](bug-equal-view-seeds.md)
- [An INSERT committed twice after its mark was evicted](bug-evicted-commit-mark.md)
- [Expiry did not wait for readers of an earlier name](bug-expiry-after-rename.md)
- [Expiry in a REST catalog missed the readers of a table's former name](bug-expiry-after-rest-rename.md)
- [Expiry removed a concurrently created tag](bug-expiry-drops-concurrent-tag.md)
- [Expiry evicted a retained version of a managed table](bug-expiry-evicts-history.md)
- [Expiry ignored the table's retention](bug-expiry-ignores-retention.md)
- [Expiry deleted the input of a job whose commit was pending](bug-expiry-overtakes-pending-commit.md)
- [Chains of aliases and of CTEs took minutes to plan](bug-exponential-aliases.md)
- [Exponential expressions held planners and cores after their cancellation](bug-exponential-expressions.md)
- [Patterns and JSON keys ended a worker](bug-expression-heap.md)
- [Extracted JSON had other text than Spark's](bug-extracted-json-text.md)
- [A failed disk broke `restart-node` and `cluster down`](bug-failed-disk-breaks-restart.md)
- [A job failed while the only copies were on a disk that was out](bug-failed-disk-fails-readers.md)
- [After one failed write, a coordinator never wrote again](bug-failed-log-write.md)
- [One failed disk kept a stopped cluster from starting](bug-failed-worker-stops-coordinator.md)
- [Jobs deadlocked if their driver was replaced while the disks were full](bug-failover-on-full-disks.md)
- [After a failover, a job read a later snapshot of a REST catalog's table](bug-failover-reads-later-snapshot.md)
- [A fence counted toward retain_last](bug-fence-counts-as-retained.md)
- [A repeated fence rolled back commits](bug-fence-rolls-back-commits.md)
- [A row change's file query blocked other statements, and outlived its job](bug-file-query-outlives-job.md)
- [Committed files were deleted after a 404](bug-files-deleted-after-404.md)
- [An aggregate failed on rows that its FILTER excludes](bug-filter-guards-few-arguments.md)
- [Two first(x, true) calls returned values of different rows](bug-first-ignore-nulls-rows.md)
- [A first start that was stopped at once left a cluster that never started](bug-first-start-stopped-early.md)
- [A JSON date key changed under a five-digit pattern](bug-five-digit-date-key.md)
- [from_csv kept the quotes of a field that white space follows](bug-from-csv-quotes.md)
- [One JSON date ended every worker](bug-from-json-date-crash.md)
- [from_json lost values that Spark reads](bug-from-json-values.md)
- [One full disk kept a worker from starting](bug-full-disk-prevents-worker-start.md)
- [A full output file system suspended other jobs](bug-full-output-suspends-jobs.md)
- [A full queue of row changes deadlocked](bug-full-queue-blocks-row-change.md)
- [GROUP BY ALL with an integer key returned a row for no input](bug-group-by-all-constant.md)
- [A later queue's task waited behind the first queue's long tasks](bug-guaranteed-task-starves.md)
- [An index into a collected list failed in an untaken branch](bug-guarded-collection-index.md)
- [A small Snappy file exhausted the heap](bug-hadoop-chunk-length.md)
- [HAVING computed a key of grouping sets again from its columns](bug-having-repeats-key.md)
- [An insert-only Hive ACID table returned overwritten rows](bug-hive-insert-only.md)
- [A Hive table without STORED AS was Parquet, and its overwrite mode spread](bug-hive-table-format.md)
- [Hive text replaced bytes that are not UTF-8](bug-hive-text-bytes.md)
- [A host that joined without `--host` could hold both copies](bug-host-added-without-name.md)
- [A burst of requests left its threads for hours](bug-http-threads-after-burst.md)
- [A task that reads from or spills to a hung disk waits for it](bug-hung-disk-blocks-readers.md)
- [One hung data disk kept every node of its host from starting](bug-hung-disk-blocks-start.md)
- [A hung disk blocked `restart-node` and `cluster down`](bug-hung-disk-blocks-stop.md)
- [Jobs that were writing to a hung disk never ended](bug-hung-disk-blocks-writers.md)
- [The files of a hung disk were never repaired](bug-hung-disk-not-repaired.md)
- [Spark missed Willow's CHAR values in Iceberg tables](bug-iceberg-char-padding.md)
- [A property of an Iceberg table overrode the script's overwrite mode](bug-iceberg-overwrite-mode-conflict.md)
- [JDBC ignored a schema and a target type](bug-ignored-client-arguments.md)
- [Properties and settings of Hive tables were ignored](bug-ignored-hive-properties.md)
- [Inferred JSON schemas exhausted a coordinator](bug-inferred-schema-heap.md)
- [CREATE TABLE AS enforced the CHAR length of the first input of a union](bug-inherited-char-length.md)
- [An INSERT during a replacement made the table unreadable](bug-insert-during-replace.md)
- [Malformed text gave internal or unclear errors](bug-internal-errors-for-malformed-text.md)
- [An interrupted first start permitted a second bootstrap](bug-interrupted-first-start.md)
- [A leader that reached no worker repaired nothing](bug-isolated-leader-stops-repair.md)
- [JDBC lost session changes and cancellations](bug-jdbc-session.md)
- [JDBC shifted timestamps and changed numbers](bug-jdbc-values.md)
- [A job that crashed a coordinator did so after every restart](bug-job-crashes-coordinator.md)
- [Date keys of a map were misread from JSON](bug-json-date-keys.md)
- [An attached JSON column rounded its large integers](bug-json-integer-rounded.md)
- [Spark read a JSON row with invalid UTF-8 as NULL](bug-json-invalid-utf8.md)
- [One malformed byte made a whole JSON document NULL](bug-json-malformed-byte.md)
- [An expression that repeats a key of grouping sets read that key](bug-key-by-position-repeated.md)
- [The lake checks accepted or omitted too much](bug-lake-checks-too-lenient.md)
- [Large plans were admitted, and then failed with an internal error](bug-large-plan-internal-error.md)
- [A late request undid a reported outcome](bug-late-requests.md)
- [A lateral alias of a cast inherited a column's default](bug-lateral-alias-inherits-default.md)
- [Exploding a list of a lateral subquery paired all rows](bug-lateral-collection.md)
- [collect_list above a lateral join made it a cross join](bug-lateral-row-order.md)
- [collect_list ignored the order of a left join's right input](bug-left-join-row-order.md)
- [A date after the year 9999 had a sign under the legacy parser policy](bug-legacy-date-sign.md)
- [The legacy time parser wrote wrong fractions](bug-legacy-fraction.md)
- [A JSON table LIKE a copy with an inherited DEFAULT refused its own rows](bug-like-copy-refuses-own-rows.md)
- [CREATE TABLE LIKE reordered the columns of an Iceberg table](bug-like-reorders-columns.md)
- [`run` omitted a file that is a link to another of its files](bug-linked-script-omitted.md)
- [Conversions of local times differed from Spark in a session time zone](bug-local-time-conversions.md)
- [An array of 60,000 strings in a text file exceeded the row size limit](bug-long-array-scratch.md)
- [A long path pattern was refused](bug-long-pattern-refused.md)
- [A lost page of a broadcast join's table failed the job](bug-lost-broadcast-table.md)
- [A job retried for ever after a copied dictionary was lost](bug-lost-dictionary-copy.md)
- [A query failed when five parts of one task's result were lost](bug-lost-result-parts.md)
- [retain_last counted an automatic merge of manifests](bug-manifest-merge-counts-as-version.md)
- [Dropping a field of a map's key left equal keys](bug-map-key-field-dropped.md)
- [A window in MERGE counted the unmatched rows of the affected files](bug-merge-window.md)
- [A value that a file lacked was NULL instead of its DEFAULT](bug-missing-value-with-default.md)
- [Jobs failed on a small worker, or waited for a removed large one](bug-mixed-worker-sizes.md)
- [Mounting a missing disk made empty logs count as intact](bug-mount-hides-lost-log.md)
- [The branches of a multi-insert had different values of now()](bug-multi-insert-now.md)
- [A multi-insert read its own output beneath an inferred partition](bug-multi-insert-partition-subdirectory.md)
- [A multi-insert into subdirectories of its source path committed only in part](bug-multi-insert-plain-subdirectory.md)
- [The branches of a multi-insert numbered tied rows differently](bug-multi-insert-ties.md)
- [A one-host cluster with `--host` kept one copy](bug-named-host-one-copy.md)
- [Names that differ only in case became one column](bug-names-differing-in-case.md)
- [NOT of a flag kept the rows whose IN subquery is unknown](bug-negated-in-flag.md)
- [Jobs on nested locations ran in another order than listed](bug-nested-location-order.md)
- [NOT NULL on a field of a struct was ignored](bug-nested-not-null-ignored.md)
- [A new leader cancelled its own query during a worker outage](bug-new-leader-cancels-own-query.md)
- [Nodes of a deleted directory deleted a new cluster's files](bug-nodes-of-deleted-directory.md)
- [A file whose name is not UTF-8 was skipped](bug-non-utf8-file-name.md)
- [NOT NULL was not Iceberg's required](bug-not-null-is-not-required.md)
- [An untyped NULL divided by a decimal was a decimal](bug-null-dividend-type.md)
- [Nodes of the previous release were accepted](bug-old-release-not-refused.md)
- [A table's location became its only subdirectory](bug-only-subdirectory.md)
- [An open result set kept a suspended job waiting](bug-open-result-stalls-suspended-job.md)
- [Results that clients read slowly exhausted the coordinator's heap](bug-open-results-exhaust-heap.md)
- [An expression in ORDER BY read the input column of an output name](bug-order-by-output-name.md)
- [Orphan removal deleted other tables](bug-orphan-removal-deletes-other-tables.md)
- [Eight stalled jobs stopped the planning of all outside tables](bug-outage-blocks-planning.md)
- [Overlapping log segments made a coordinator delete its log](bug-overlapping-segments.md)
- [Overlapping starts lost a pid](bug-overlapping-starts.md)
- [A coordinator that a restore overlooked undid it](bug-overlooked-coordinator-undoes-restore.md)
- [A dynamic overwrite duplicated the empty partition of version 0.1](bug-overwrite-duplicates-empty-partition.md)
- [Spark read an overwritten directory with its old columns](bug-overwrite-keeps-parquet-summary.md)
- [An overwrite kept rows, or failed, because of `name=value` directories](bug-overwrite-misjudges-directories.md)
- [An overwrite of streaming output hid its own rows](bug-overwrite-streaming-output.md)
- [A test's writer got no core beside an endless query](bug-overwrite-test-starved.md)
- [An overwrite deleted files behind a symbolic link](bug-overwrite-through-link.md)
- [PARTITION (column) on an ordinary column replaced the table](bug-partition-clause-unchecked.md)
- [A PARTITION constant selected the wrong partition](bug-partition-constant-conversion.md)
- [A filter dropped a partition whose value had another type](bug-partition-of-another-type-pruned.md)
- [Files were read twice or under another partition](bug-partition-read-twice.md)
- [A declared column was NULL although its directory named the value](bug-partitions-after-creation.md)
- [A path pattern read part of a commit](bug-pattern-reads-part-of-commit.md)
- [A pattern over partitions read part of a commit](bug-pattern-spans-commit.md)
- [A paused worker delayed planning by 20 s](bug-paused-worker-delays-planning.md)
- [A candidate reopened its log in the middle of an election](bug-pending-vote-taken-for-failed.md)
- [Commits deleted a pinned metadata file](bug-pinned-metadata-deleted.md)
- [PIVOT dropped IGNORE NULLS](bug-pivot-ignore-nulls.md)
- [PIVOT grouped by the columns of WITHIN GROUP](bug-pivot-within-group.md)
- [QUALIFY filtered rows before its later windows](bug-qualify-conjuncts.md)
- [CREATE TABLE AS dropped the defaults of the columns that it copies](bug-query-drops-defaults.md)
- [A query failed beside an overwrite of its directory](bug-query-fails-beside-overwrite.md)
- [A query saw a later commit without an earlier one](bug-query-mixes-table-states.md)
- [A run's query saw a later DROP or TRUNCATE](bug-query-sees-later-writer.md)
- [The text of queued jobs exhausted every coordinator](bug-queued-text-exhausts-heap.md)
- [(SELECT uuid()) had one value for all rows](bug-random-scalar-subquery.md)
- [RANGE INTERVAL frames differed from Spark's at the end of a month](bug-range-bound-moves-back.md)
- [A range join failed only after a worker was lost](bug-range-join-error-depends-on-tasks.md)
- [A write to a read-only catalog hung](bug-read-only-catalog-hang.md)
- [`cluster down` failed on a read-only cluster directory](bug-read-only-directory-prevents-stop.md)
- [Ordinary conditions locked more partitions than they read](bug-read-ranges.md)
- [A reader was moved behind a later writer of its directory](bug-reader-moved-behind-alias.md)
- [The rebase mode shifted Iceberg dates](bug-rebase-shifts-iceberg-dates.md)
- [Text records that need little heap were refused](bug-record-heap-overestimate.md)
- [REFRESH or RESET without its semicolon hid the next statement](bug-refresh-hides-statement.md)
- [A refused repetition was taken as final](bug-refusal-taken-as-final.md)
- [A refused worker of a backup took over when the original restarted](bug-refused-backup-takes-over.md)
- [A refused coordinator kept the others from restarting](bug-refused-coordinator-blocks-restart.md)
- [Valid names and keys of an aggregation were refused](bug-refused-grouping-names.md)
- [A refused start left coordinators running](bug-refused-start-leaves-coordinators.md)
- [Four differences in regular expressions](bug-regex-differences.md)
- [An ordinary regular expression ended a worker](bug-regex-state-cache.md)
- [A lost uncommitted entry blocked every election](bug-rejoin-bound-blocks-election.md)
- [Relative locations named files in a node's directory](bug-relative-location.md)
- [Spilling failed without end after a disk was mounted again](bug-remounted-disk-breaks-spill.md)
- [A rename with both names taken never ended](bug-rename-with-both-names-taken.md)
- [A renamed CSV header emptied a table](bug-renamed-csv-header.md)
- [A key of grouping sets was not recognized with reordered operands](bug-reordered-grouping-key.md)
- [A repeated DROP hid the next table](bug-repeated-drop.md)
- [Two timestamps shared one partition directory](bug-repeated-hour-partition.md)
- [A replaced table's files and definition changed separately](bug-replace-definition-not-atomic.md)
- [CREATE OR REPLACE emptied a directory that was not the table's](bug-replace-deletes-foreign-files.md)
- [Replacing a version 1 table swapped partition values](bug-replace-swaps-partitions.md)
- [REPLACE WHERE assigned struct fields by name](bug-replace-where-struct-fields.md)
- [A replaced coordinator that missed a restore could still undo later commits](bug-replaced-coordinator-misses-restore.md)
- [A new host inherited the drain of a removed one](bug-replacement-host-stays-drained.md)
- [Concurrent large requests ended the coordinator](bug-request-bodies-exhaust-heap.md)
- [The test of the page reserve raced with the spill writer](bug-reserve-test-race.md)
- [After a move to another disk, a queued `DROP` deleted the input of a failed job](bug-restore-releases-later-writers.md)
- [A result ended early after every worker had restarted](bug-result-cut-after-worker-restart.md)
- [Names in finished jobs exhausted every coordinator](bug-retained-names.md)
- [Parameters of finished runs exhausted every coordinator](bug-retained-parameters.md)
- [Retiring a disk removed every copy of its files](bug-retired-disk-holds-every-copy.md)
- [A retry lost rows or passed a failed statement](bug-retry-identity.md)
- [A retry ordered its jobs as if a committed rename ran again](bug-retry-repeats-definitions.md)
- [A retry repeated a commit whose outcome was unknown](bug-retry-repeats-unknown-commit.md)
- [A rollback reopened a fenced request](bug-rollback-reopens-request.md)
- [rollback_to_timestamp restored another snapshot than Spark](bug-rollback-to-timestamp.md)
- [Rows were compared column by column under ANY and ALL](bug-row-any-comparison.md)
- [UPDATE and DELETE skipped rows](bug-row-change-evaluated-twice.md)
- [Row changes missed two conflicts](bug-row-change-misses-conflicts.md)
- [A long script could not fail over](bug-running-script-expires.md)
- [A gateway's 404 counted as a deletion](bug-s3-gateway-404.md)
- [A gateway's page counted as an S3 reply](bug-s3-gateway-page.md)
- [An S3 location with a repeated slash read no rows](bug-s3-repeated-slash.md)
- [The test of a multipart export depended on load](bug-s3-test-file-size.md)
- [A resumed script used two time zones](bug-script-mixes-defaults.md)
- [Splitting a script took memory quadratic in its length](bug-script-padding.md)
- [Two calls of rand(7) in one row differed](bug-seeded-calls-differ.md)
- [A semi join saw -0.0 as 0.0](bug-semi-join-negative-zero.md)
- [A session gap of '1 day' was 24 hours](bug-session-gap-days.md)
- [session_window beside ROLLUP did not merge sessions in subtotals](bug-session-window-rollup.md)
- [Workers on one file system each counted all of its free space](bug-shared-free-space.md)
- [A cut result looked complete](bug-short-result.md)
- [A single coordinator exited when its failed disk was unmounted](bug-single-coordinator-exits-on-unmount.md)
- [skewness and kurtosis of equal values were not NULL](bug-skewness-of-equal-values.md)
- [uuid() before a sliding window() repeated its values](bug-sliding-window-binding-order.md)
- [A slow copy on S3 restored a replaced file](bug-slow-copy-restores-file.md)
- [Coordinators with slow disks elected no leader](bug-slow-sync-prevents-election.md)
- [Small wrong results and refusals of single functions](bug-small-function-results.md)
- [A snapshot of a small catalog did not fit the heap](bug-snapshot-exceeds-heap.md)
- [sort_array put a struct with -0.0 before one with 0.0](bug-sort-array-negative-zero.md)
- [A LIMIT in sort_order deleted rows](bug-sort-order-drops-rows.md)
- [A worker that started on a full disk could never spill](bug-spill-budget-fixed-at-start.md)
- [A shuffle never finished while the workers were split in two](bug-split-workers-stall-shuffle.md)
- [A directory stayed incomplete if a staged file was deleted after its commit record](bug-staged-file-lost-after-record.md)
- [Staged writes changed main](bug-staged-write-changes-main.md)
- [Rules of an earlier column applied to a new one](bug-stale-column-rules.md)
- [An output that was copied back to its writer changed the strings of later outputs](bug-stale-dictionary-copy.md)
- [A replaced Parquet file was pruned by its predecessor's statistics](bug-stale-footer.md)
- [Readers committed stale rows](bug-stale-readers.md)
- [A leader whose disk hung stopped the cluster](bug-stalled-leader-log.md)
- [A node that root restarted was out of the service user's reach](bug-start-by-another-user.md)
- [After an interrupted start, the next one was refused](bug-start-without-pid-file.md)
- [A started copy of a host's directory lost files](bug-started-copy-loses-files.md)
- [A stored view with decode changed its rows after the upgrade](bug-stored-decode-view.md)
- [A strict date bound used the wrong time zone](bug-strict-bound-time-zone.md)
- [A scan confused the struct field `u.id` with a column of that name](bug-struct-field-or-dotted-column.md)
- [The supervisor spoiled a restore](bug-supervisor-during-restore.md)
- [A failed request ended `cluster up --supervise`](bug-supervisor-exits-after-failed-undrain.md)
- [The supervisor used outdated settings](bug-supervisor-keeps-old-settings.md)
- [The supervisor leaked a port per restart](bug-supervisor-leaks-ports.md)
- [The supervisor undid `cluster down` and `stop-node`](bug-supervisor-undoes-stop.md)
- [Jobs that each fit the disks deadlocked](bug-suspended-jobs-keep-files.md)
- [A reader of `sales.history` depended on a table `sales`](bug-table-named-like-metadata.md)
- [One job's task outputs exhausted a worker's heap](bug-task-outputs-heap.md)
- [A name resolved to the wrong one of a temporary view and a table](bug-temporary-view-names.md)
- [Two tests depended on earlier tests and on a probe's timing](bug-tests-depend-on-order.md)
- [Text records ended a worker](bug-text-record-heap.md)
- [A fallback plan numbered tied rows differently](bug-ties-depend-on-plan.md)
- [The copies of a limit or window broke ties differently](bug-ties-in-copies.md)
- [The calls of one window used different orders of tied rows](bug-ties-within-window.md)
- [Time travel failed after a partition column's type was replaced](bug-time-travel-partition-type.md)
- [A worker could read a truncated `kernels.compile-commands`](bug-truncated-compile-commands.md)
- [DROPMALFORMED kept the first elements of a truncated array](bug-truncated-json-array.md)
- [A truncated S3 listing without a token started again](bug-truncated-listing-without-token.md)
- [Two spellings of one key in grouping sets lost their label](bug-two-spellings-of-a-key.md)
- [A commit that could not be applied blocked its table forever](bug-unappliable-directory-commit.md)
- [DROP was unfenced if the catalog refused renames](bug-unfenced-drop.md)
- [Unfinished jobs took the cluster's new SQL defaults](bug-unfinished-job-takes-new-defaults.md)
- [A join after a UNION lost rows](bug-union-distribution.md)
- [An unmounted disk was reported as healthy](bug-unmounted-disk-at-start.md)
- [Two scans of one job saw different files](bug-unpinned-listing.md)
- [Committed files were invisible to their own table](bug-unreadable-committed-files.md)
- [A column that only unsampled Parquet files had was dropped](bug-unsampled-column-dropped.md)
- [The log was purged before a received snapshot was synced](bug-unsynced-received-snapshot.md)
- [Only the first queue got the cores that another left](bug-unused-queue-share.md)
- [An UPDATE undid a concurrent equality delete](bug-update-undoes-equality-delete.md)
- [Jobs that an earlier release left unfinished committed other rows after an upgrade](bug-upgrade-changes-queued-jobs.md)
- [An upgrade in place ran classes of the earlier release](bug-upgrade-keeps-old-classes.md)
- [A name with upper-case letters selected another table](bug-upper-case-name-selects-other-table.md)
- [USE of a catalog was ignored](bug-use-catalog-ignored.md)
- [UTF-32 text was read as UTF-16](bug-utf32-text.md)
- [Values after the sample were changed or dropped](bug-value-after-sample.md)
- [SET TIME ZONE changed the value of an earlier variable](bug-variable-time-zone.md)
- [A view of version 0.1 changed its rows again in a second upgrade](bug-view-changes-twice.md)
- [A view ignored its reader's timeParserPolicy](bug-view-ignores-reader-settings.md)
- [A view over a join swapped columns after ALTER COLUMN FIRST](bug-view-with-repeated-names.md)
- [A waiting coordinator wrote its abandoned epoch to the workers' disks](bug-waiting-coordinator-marks-disks.md)
- [The watchdog missed a task that polled beside working ones](bug-watchdog-misses-polling-task.md)
- [Appends to more than 512 partitions were never compacted](bug-wide-appends-never-compacted.md)
- [to_csv of a wide struct exhausted the heap](bug-wide-to-csv.md)
- [Two max_by calls over one window chose different rows](bug-window-max-by-rows.md)
- [Two spellings of one sliding window multiplied the rows twice](bug-window-spellings.md)
- [A zstd file that ended just after a frame lost the rest](bug-zstd-partial-magic.md)
