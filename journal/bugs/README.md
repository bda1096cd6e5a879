# Bugs

One entry per bug: who found it, its cause, the fix, the test and the cost. The ids in parentheses name the testers' reports, which are not part of the project.

## Open

- [A worker whose restored disk was full never joined](copied-full-disk-blocks-worker.md)
- [CSV tables that were read correctly are refused as ambiguous](csv-dialect-refusals.md)
- [A commit never ends once a directory's log is full](directory-log-never-pruned.md)
- [A drained worker had the only copies on a failed disk](drained-with-failed-disk.md)
- [One hung block device silences a worker](hung-device-stalls-reclaim.md)
- [Iceberg writes fail after a fast clock is corrected](iceberg-fast-clock.md)
- [The kernel kills a worker before it can replace its JVM](kernel-kills-worker-before-replacement.md)
- [LIMIT ignores the order of its input (open)](limit-ignores-input-order.md)
- [The loss of 1,000 workers stalls a coordinator](mass-worker-loss-stalls.md)
- [A branch of a multi-insert read what an earlier branch had written](multi-insert-reads-own-rows.md)
- [The failure of another partition's writer skips a job](other-partition-skips-job.md)
- [A path read of another partition closes a dependency cycle](path-read-false-cycle.md)
- [A leader without workers keeps its jobs while its followers pause repeatedly](paused-followers-keep-leader.md)
- [A query fails beside a slow commit, or beside constant appends to two directories](query-fails-beside-commits.md)
- [Queue shares are inexact on small clusters](queue-share-rounding.md)
- [A drop or rename in a REST catalog takes two requests](rename-is-not-atomic.md)
- [A started job fails at the row size limit](row-limit-fails-started-job.md)
- [The plans of running jobs exhaust the leader's heap](running-plans-exhaust-heap.md)
- [An S3 outage before a node's first reply failed jobs](s3-outage-before-first-reply.md)
- [A join read partitions that its job had not locked](scan-outside-read-lock.md)
- [A worker's heap limits how much it can spill](spill-limited-by-heap.md)
- [A resumed worker created a renamed table's directory again](superseded-task-blocks-rename.md)
- [A transient read error made intact copies unavailable for good](transient-read-error.md)
- [The web UI shows false states and figures](web-ui-figures.md)

## No bug, or no possible fix

- [A late CREATE TABLE request recreates a dropped table](late-create-recreates-table.md)
- [Pages without ORDER BY repeat and omit rows](limit-keeps-first-arrivals.md)
- [TPC-DS query 54 differed from DuckDB](tpcds-q54-reference.md)
- [Views of earlier releases returned other rows after an upgrade](upgrade-changes-view-rows.md)

## Fixed

- [ADD COLUMNS shifted the fields of a CSV table](add-columns-shifts-csv.md)
- [ADD PARTITION hid the rows of an existing partition](add-existing-partition.md)
- [An added column returned the values of another column](added-column-file-name.md)
- [A temporary view returned an added column instead of its own](added-column-shadows-view-column.md)
- [A coordinator that was reported as added cannot vote yet](added-coordinator-cannot-vote.md)
- [An added host made jobs on attached tables fail](added-host-allows-other-paths.md)
- [aggregate failed for a result of 60 KB](aggregate-string-state.md)
- [A column was NULL in subtotals if its alias preceded ROLLUP](alias-beside-grouping-sets.md)
- [An alias changed a GROUP BY expression that was bound again](alias-in-grouping-key.md)
- [An alias was expanded inside its own select item](alias-inside-its-own-item.md)
- [An append of another run kept a failed writer's readers from being skipped](append-hides-failed-writer.md)
- [Appends kept a reader of a directory from finishing](appends-starve-directory-reader.md)
- [asinh of an invalid string was -Infinity](asinh-of-invalid-string.md)
- [Avro unions, aliases and lengths, and ORC files without names](avro-and-orc-schema-resolution.md)
- [A backup that started beside its original lost its files](backup-beside-original.md)
- [A restored Iceberg table is unreadable](backup-loses-iceberg-version.md)
- [The backup procedure omitted `--data-dir`](backup-omits-data-dirs.md)
- [A backup reports success, but does not restore its tables](backup-succeeds-but-does-not-restore.md)
- [One DOUBLE file rounded the BIGINT values of the others](bigint-widened-to-double.md)
- [A BINARY partition column was read as NULL](binary-partition-value.md)
- [A branch was read with its snapshot's schema](branch-read-with-old-schema.md)
- [A busy table was never compacted, or its compaction made unrelated jobs wait](busy-table-never-compacted.md)
- [A cached CHAR column no longer matched a shorter string](cache-loses-char-length.md)
- [CACHE TABLE changed the results of first, last and collect_list](cache-loses-row-order.md)
- [A cache missed a refresh, or a write through a dropped table](cache-misses-refresh-or-write.md)
- [A cached view missed some writes, and was renewed by others](cache-misses-writes.md)
- [CACHE TABLE did not keep current_timestamp()](cached-clock.md)
- [A cached view sees writes to the table of its subquery](cached-subquery-rows.md)
- [A cached table had different rows in each statement](cached-table-rows.md)
- [A change inside a subquery gives a cached view another time than in Spark](cached-time-of-subquery.md)
- [A cancellation during a pending commit was lost](cancellation-during-commit.md)
- [A run committed after its cancellation had found nothing](cancellation-misses-pending-submission.md)
- [A cancellation outlives its run's id](cancellation-outlives-id.md)
- [A user cancelled or blocked the run of another](cancellation-reaches-other-user.md)
- [A cancelled CREATE TABLE AS committed without its files](cancelled-create-commits.md)
- [A job that was cancelled during a failover left its files](cancelled-job-leaks-files.md)
- [Two memory bounds that do not hold](catalog-buffer-and-jvm-replacement.md)
- [One error of a catalog, or an upper-case name, left a table's files unprotected](catalog-error-unprotects-table.md)
- [A restart between a drop and a creation made the catalog's limit refuse the tables](catalog-limit-forgot-drops-at-a-restart.md)
- [The catalog's limit lost a table that a script dropped and created again](catalog-limit-lost-a-dropped-table.md)
- [Renames and histories bypassed the catalog's limit](catalog-limit-was-bypassed.md)
- [A catalog's 405 or 406 hung DROP TABLE](catalog-refusal-status.md)
- [`check` reports a `GRANT` on a missing table or to a missing user as ready](check-accepts-invalid-grant.md)
- [`willow check` accepts a REVOKE on a missing table](check-accepts-revoke-on-missing-table.md)
- [A privilege check and its use saw different objects](check-and-use-see-different-tables.md)
- [A chunked request waited for room for the largest body](chunked-request-waits.md)
- [With one coordinator down, a clean restart of another still stops the cluster](clean-restart-loses-marker.md)
- [SQL read the cluster's secrets and deleted its data](cluster-files-reachable.md)
- [A cold JVM's first rows made a task look long](cold-start-divides-tasks.md)
- [Garbage collection obeyed any catalog](collection-obeys-any-catalog.md)
- [Files on one disk counted as replicated just after their commit](colocated-commit-reported-late.md)
- [An INSERT with a column list swapped struct fields](column-list-struct-fields.md)
- [Commands exited 0 when their output was lost](command-output-lost.md)
- [A quota, a sticky directory or a refused presigned request blocked a commit forever](commit-blocked-by-store-restrictions.md)
- [A committed import was reported as failed](committed-import-reported-failed.md)
- [A compaction left files in an earlier partition spec](compaction-keeps-earlier-spec.md)
- [A compaction moved other files to the current partition spec than Spark](compaction-moves-other-files.md)
- [array_sort ordered ties opposite to Spark](comparator-ties.md)
- [A compiler directive stalled large workers, and overfilled small ones](compiler-directive.md)
- [Compressed text lost everything after its first stream](compressed-remainder.md)
- [Concurrent submissions of short scripts exhausted every coordinator](concurrent-submissions-exhaust-heap.md)
- [A condition ran before the scalar subquery that guards it](condition-below-scalar-subquery.md)
- [A cache in Spark Connect followed writes that Spark's cache ignores](connect-cache-follows-writes.md)
- [After a failover, a PySpark write lost its metrics and tags, and a query was not repeated](connect-failover-loses-write-state.md)
- [A change of a Spark Connect session applied late or twice](connect-session-changes.md)
- [A DataFrame writer deleted more than was asked](connect-writer-options.md)
- [A grouping key replaced equal literals and parts of expanded functions](constant-grouping-key.md)
- [A field of a constructed struct inherits no default](constructed-field-default.md)
- [A coordinator's children could take 32 GB](coordinator-children-unbounded.md)
- [A coordinator's heap grew for hours](coordinator-heap-growth.md)
- [Plain use exhausted the heaps of all coordinators](coordinator-heaps.md)
- [A coordinator that missed a restore could undo later commits](coordinator-misses-restore.md)
- [Both copies of a file could be on one disk](copies-on-one-disk.md)
- [A recovered coordinator kept its corrupt snapshots](corrupt-snapshots-retained.md)
- [The loss of a third copy left the other two on one disk](corrupt-third-copy.md)
- [A counted group captured other text in a long string](counted-empty-group.md)
- [The covariance of values above 1e154 was NaN](covariance-of-huge-values.md)
- [A child JVM's crash report was committed as rows](crash-report-in-reply.md)
- [CREATE TABLE LIKE lost the format, options and overwrite mode](create-like-loses-clauses.md)
- [Attached CSV codes with a point became numbers](csv-decimal-codes.md)
- [A semicolon in every row became the delimiter](csv-delimiter-tie.md)
- [Other files changed how an old CSV table was read](csv-dialect-of-other-files.md)
- [Attached CSV kept Spark's doubled backslashes](csv-doubled-backslash.md)
- [CSV headers lost a column or became rows](csv-header-names.md)
- [CSV ids became text or were rounded](csv-long-integers.md)
- [A CSV file was read in another file's notation](csv-notation-of-other-file.md)
- [The second header of concatenated one-column files was a row](csv-one-column-header.md)
- [A note beside a table dropped the rows above it](csv-rows-as-titles.md)
- [Attached CSV lost backslashes that R had written](csv-unescaped-backslashes.md)
- [A coordinator that cannot read one attachment stops](damaged-attachment-stops-coordinator.md)
- [A copy with a damaged inode counted as intact](damaged-inode.md)
- [Damage to the last log entry passed for a torn write](damaged-last-entry.md)
- [One inverted bit in `raft-meta.conf` makes a single coordinator refuse its log](damaged-member-list.md)
- [`--data-dir` silently dropped the saved disks](data-dir-drops-saved-disks.md)
- [Workers exited if a link named a data directory again](data-directory-named-twice.md)
- [A DataFrame had other rows in each action](dataframe-actions-differ.md)
- [A cached DataFrame failed, lost its rows, or committed twice during an upgrade](dataframe-caches.md)
- [A DataFrame's cache, metrics or listing disagreed with its other actions](dataframe-listings-and-seeds.md)
- [Smaller silent differences of DataFrames](dataframe-small-differences.md)
- [A comparison with an integer literal rounded a decimal](decimal-compared-with-literal.md)
- [A RANGE frame was empty near a decimal type's maximum](decimal-range-boundary.md)
- [decode without a default had another type than in Spark](decode-default-type.md)
- [A stage of 140 windows disconnected a worker for good](deep-stage-disconnects-worker.md)
- [A deeply nested type wrote a log entry that no coordinator could decode](deep-type-in-log.md)
- [A denial named a table by whichever catalog had indexed it](denial-names-another-catalog.md)
- [One partition without a permission failed every statement on its table](denied-partition-fails-table.md)
- [A leader that was paused or partitioned cancelled every coordinator's queries](deposed-leader-cancels-queries.md)
- [A location that a catalog chose, or that a running job was filling, had no owner](derived-locations-not-authorized.md)
- [A descending percentile took NaN as the least value](descending-percentile-nan.md)
- [Concurrent commits to one directory were slower than serial ones](directory-commits-raced.md)
- [A job that did not fit the disks kept resetting or blocking others](disk-pressure-victims.md)
- [Copies stayed on one disk, and no drain ended](disk-separation-stalls.md)
- [A struct field returned the values of a column with a dot in its name](dotted-column-name.md)
- [A drain ignored the files that only a running job's snapshot retained](drain-ignores-snapshots.md)
- [A drain silently lowered the copy count](drain-lowers-copy-count.md)
- [A drain whose files did not fit waited without a reason](drain-without-space-is-silent.md)
- [A drained worker held a running job's only files](drained-with-uncommitted-files.md)
- [A short CSV record read NULL after DROP DEFAULT](drop-default-reads-null.md)
- [DROP VIEW dropped a table of a REST catalog](drop-view-drops-table.md)
- [A dropped TIMESTAMP partition was another one in another time zone](dropped-partition-zone.md)
- [dry_run => 'True' deleted files](dry-run-deletes.md)
- [A dynamic overwrite kept a failed writer's readers from being skipped](dynamic-overwrite-hides-failed-writer.md)
- [A dynamic overwrite without rows deleted rows](empty-dynamic-overwrite.md)
- [Two coordinators elect no leader after one has lost its disk](empty-log-vote-is-discarded.md)
- [Empty partition values turned into NULL after an upgrade](empty-partition-value-rewritten.md)
- [A full disk published an empty snapshot that prevented every start](empty-snapshot.md)
- [An election on a full disk discarded every intact log](empty-vote-discards-log.md)
- [An endless query starves later jobs](endless-query-starves-jobs.md)
- [An old view with two equal constant keys was refused needlessly](equal-constant-keys-refused.md)
- [Two columns of equal value counted as one in ROLLUP and PIVOT](equal-grouping-keys.md)
- [Jobs that started together generated the same uuid() values](equal-job-seeds.md)
- [Two references to a view had the same uuid() values](equal-view-seeds.md)
- [A coordinator whose directory is erased while it runs writes unusable snapshots](erased-directory-while-running.md)
- [An INSERT committed twice after its mark was evicted](evicted-commit-mark.md)
- [Expiry did not wait for readers of an earlier name](expiry-after-rename.md)
- [Expiry in a REST catalog missed the readers of a table's former name](expiry-after-rest-rename.md)
- [Expiry removed a concurrently created tag](expiry-drops-concurrent-tag.md)
- [Expiry evicted a retained version of a managed table](expiry-evicts-history.md)
- [Expiry ignored the table's retention](expiry-ignores-retention.md)
- [Expiry deleted the input of a job whose commit was pending](expiry-overtakes-pending-commit.md)
- [Chains of aliases and of CTEs took minutes to plan](exponential-aliases.md)
- [Exponential expressions held planners and cores after their cancellation](exponential-expressions.md)
- [Patterns and JSON keys ended a worker](expression-heap.md)
- [Extracted JSON had other text than Spark's](extracted-json-text.md)
- [A backup stalled after one of its files had failed for good](failed-backup-transfer-stalls.md)
- [A failed disk broke `restart-node` and `cluster down`](failed-disk-breaks-restart.md)
- [A job failed while the only copies were on a disk that was out](failed-disk-fails-readers.md)
- [A DROP DATABASE that did not commit skipped nothing](failed-drop-database-skips-nothing.md)
- [After one failed write, a coordinator never wrote again](failed-log-write.md)
- [A failed JDBC script changed the wrong caches](failed-script-changes-caches.md)
- [One failed disk kept a stopped cluster from starting](failed-worker-stops-coordinator.md)
- [After a failover, a job reads files that have arrived in a directory since its start](failover-lists-directory-again.md)
- [Jobs deadlocked if their driver was replaced while the disks were full](failover-on-full-disks.md)
- [After a failover, a job read a later snapshot of a REST catalog's table](failover-reads-later-snapshot.md)
- [A fence counted toward retain_last](fence-counts-as-retained.md)
- [A repeated fence rolled back commits](fence-rolls-back-commits.md)
- [A row change's file query blocked other statements, and outlived its job](file-query-outlives-job.md)
- [Committed files were deleted after a 404](files-deleted-after-404.md)
- [An aggregate failed on rows that its FILTER excludes](filter-guards-few-arguments.md)
- [A full list of finished jobs prevented a restart with a small heap](finished-jobs-prevent-restart.md)
- [Two first(x, true) calls returned values of different rows](first-ignore-nulls-rows.md)
- [A first start that was stopped at once left a cluster that never started](first-start-stopped-early.md)
- [A JSON date key changed under a five-digit pattern](five-digit-date-key.md)
- [Wide nested columns and high compression levels failed within the limits](format-memory-within-limits.md)
- [New format checks refused what had worked](format-refusals-too-broad.md)
- [ORC and Avro settings that change rows were ignored](format-settings-ignored.md)
- [from_csv kept the quotes of a field that white space follows](from-csv-quotes.md)
- [One JSON date ended every worker](from-json-date-crash.md)
- [from_json lost values that Spark reads](from-json-values.md)
- [One full disk kept a worker from starting](full-disk-prevents-worker-start.md)
- [A full output file system suspended other jobs](full-output-suspends-jobs.md)
- [A full queue of row changes deadlocked](full-queue-blocks-row-change.md)
- [A function that lacked native memory committed NULLs](function-catches-failed-allocation.md)
- [User functions left their sandbox](function-sandbox.md)
- [A task with a Java function was divided hundreds of times](function-start-divides-task.md)
- [A job's rows depended on the jobs before it](function-state-between-jobs.md)
- [Grants and their objects were not ordered](grants-overtake-renames.md)
- [GROUP BY ALL with an integer key returned a row for no input](group-by-all-constant.md)
- [A later queue's task waited behind the first queue's long tasks](guaranteed-task-starves.md)
- [An index into a collected list failed in an untaken branch](guarded-collection-index.md)
- [A small Snappy file exhausted the heap](hadoop-chunk-length.md)
- [HAVING computed a key of grouping sets again from its columns](having-repeats-key.md)
- [The last record of an open HDFS file was truncated](hdfs-open-file-truncated-record.md)
- [A path without a scheme is local, although `fs.defaultFS` is HDFS](hdfs-path-without-scheme.md)
- [An insert-only Hive ACID table returned overwritten rows](hive-insert-only.md)
- [Hive tables and views had other rows in Spark and in Willow](hive-serializer-differences.md)
- [A Hive table without STORED AS was Parquet, and its overwrite mode spread](hive-table-format.md)
- [Hive text replaced bytes that are not UTF-8](hive-text-bytes.md)
- [A host that joined without `--host` could hold both copies](host-added-without-name.md)
- [A burst of requests left its threads for hours](http-threads-after-burst.md)
- [A task that reads from or spills to a hung disk waits for it](hung-disk-blocks-readers.md)
- [One hung data disk kept every node of its host from starting](hung-disk-blocks-start.md)
- [A hung disk blocked `restart-node` and `cluster down`](hung-disk-blocks-stop.md)
- [Jobs that were writing to a hung disk never ended](hung-disk-blocks-writers.md)
- [The files of a hung disk were never repaired](hung-disk-not-repaired.md)
- [Spark missed Willow's CHAR values in Iceberg tables](iceberg-char-padding.md)
- [Iceberg writes ignored CLUSTERED BY and accept-any-schema](iceberg-ignored-write-rules.md)
- [A property of an Iceberg table overrode the script's overwrite mode](iceberg-overwrite-mode-conflict.md)
- [JDBC ignored a schema and a target type](ignored-client-arguments.md)
- [Properties and settings of Hive tables were ignored](ignored-hive-properties.md)
- [Inferred JSON schemas exhausted a coordinator](inferred-schema-heap.md)
- [CREATE TABLE AS enforced the CHAR length of the first input of a union](inherited-char-length.md)
- [A file without a column read NULL instead of its inherited DEFAULT](inherited-default-reads-null.md)
- [An INSERT during a replacement made the table unreadable](insert-during-replace.md)
- [Malformed text gave internal or unclear errors](internal-errors-for-malformed-text.md)
- [An interrupted first start permitted a second bootstrap](interrupted-first-start.md)
- [A leader that reached no worker repaired nothing](isolated-leader-stops-repair.md)
- [JDBC lost session changes and cancellations](jdbc-session.md)
- [JDBC shifted timestamps and changed numbers](jdbc-values.md)
- [A job that crashed a coordinator did so after every restart](job-crashes-coordinator.md)
- [A coordinator without a leader reported committed jobs as current](job-report-without-leader.md)
- [Date keys of a map were misread from JSON](json-date-keys.md)
- [An attached JSON column rounded its large integers](json-integer-rounded.md)
- [Spark read a JSON row with invalid UTF-8 as NULL](json-invalid-utf8.md)
- [One malformed byte made a whole JSON document NULL](json-malformed-byte.md)
- [An expression that repeats a key of grouping sets read that key](key-by-position-repeated.md)
- [The lake checks accepted or omitted too much](lake-checks-too-lenient.md)
- [Dropping many files crashed a worker at every start](large-drop-crashes-worker.md)
- [Large plans were admitted, and then failed with an internal error](large-plan-internal-error.md)
- [A large run overtook an earlier job](large-run-overtakes-earlier-job.md)
- [A late deletion removed a later export's file](late-deletion-hits-export.md)
- [A late request undid a reported outcome](late-requests.md)
- [A lateral alias of a cast inherited a column's default](lateral-alias-inherits-default.md)
- [Exploding a list of a lateral subquery paired all rows](lateral-collection.md)
- [collect_list above a lateral join made it a cross join](lateral-row-order.md)
- [A statement that did not read a lazy cache stored its rows](lazy-cache-stored-early.md)
- [A leader that cannot reach the second rack commits every file in one](leader-reaches-one-rack.md)
- [collect_list ignored the order of a left join's right input](left-join-row-order.md)
- [A date after the year 9999 had a sign under the legacy parser policy](legacy-date-sign.md)
- [The legacy time parser wrote wrong fractions](legacy-fraction.md)
- [Names from release 0b763326 stopped working](level-8-name-regressions.md)
- [No snapshot could be written at feature level 8](level-8-snapshot-had-a-null-list.md)
- [A JSON table LIKE a copy with an inherited DEFAULT refused its own rows](like-copy-refuses-own-rows.md)
- [CREATE TABLE LIKE reordered the columns of an Iceberg table](like-reorders-columns.md)
- [A job that never started has no lineage event](lineage-omits-unstarted-jobs.md)
- [A reader did not wait for the writer behind a linked partition](linked-partition-unordered.md)
- [`run` omitted a file that is a link to another of its files](linked-script-omitted.md)
- [Conversions of local times differed from Spark in a session time zone](local-time-conversions.md)
- [Each job scanned the lock queue of its table](lock-queues-were-scanned.md)
- [An array of 60,000 strings in a text file exceeded the row size limit](long-array-scratch.md)
- [A long path pattern was refused](long-pattern-refused.md)
- [A lost page of a broadcast join's table failed the job](lost-broadcast-table.md)
- [A job retried for ever after a copied dictionary was lost](lost-dictionary-copy.md)
- [A query failed when five parts of one task's result were lost](lost-result-parts.md)
- [retain_last counted an automatic merge of manifests](manifest-merge-counts-as-version.md)
- [Dropping a field of a map's key left equal keys](map-key-field-dropped.md)
- [The median of -0.0 depended on the plan](median-of-negative-zero.md)
- [A window in MERGE counted the unmatched rows of the affected files](merge-window.md)
- [The metastore connector deleted, moved or kept the wrong files](metastore-file-ownership.md)
- [Requests to a metastore applied late, twice, or without proof](metastore-late-requests.md)
- [Typed OpenCSV columns, renamed directories, and smaller faults of metastore tables](metastore-misreads-and-refusals.md)
- [A commit retried a permanent error of the metastore's database](metastore-permanent-error.md)
- [One damaged byte loses a single coordinator's catalog](mirrors-made-once.md)
- [A coordinator that was down while both peers were replaced never rejoins](missed-replacement-of-peers.md)
- [A coordinator without a catalog's setting created managed tables in its name](missing-catalog-setting.md)
- [A missing path with a declared schema had no rows](missing-path-with-schema.md)
- [A value that a file lacked was NULL instead of its DEFAULT](missing-value-with-default.md)
- [Jobs failed on a small worker, or waited for a removed large one](mixed-worker-sizes.md)
- [Mounting a missing disk made empty logs count as intact](mount-hides-lost-log.md)
- [A clause that a variable had commented out was run](multi-insert-commented-clause.md)
- [The branches of a multi-insert had different values of now()](multi-insert-now.md)
- [A multi-insert read its own output beneath an inferred partition](multi-insert-partition-subdirectory.md)
- [A multi-insert into subdirectories of its source path committed only in part](multi-insert-plain-subdirectory.md)
- [The branches of a multi-insert numbered tied rows differently](multi-insert-ties.md)
- [Patterns of names took exponential time](name-patterns-backtracked.md)
- [A one-host cluster with `--host` kept one copy](named-host-one-copy.md)
- [Names that differ only in case became one column](names-differing-in-case.md)
- [NOT of a flag kept the rows whose IN subquery is unknown](negated-in-flag.md)
- [A CHAR inside a struct, array or map was not padded, or was refused](nested-char-not-padded.md)
- [Jobs on nested locations ran in another order than listed](nested-location-order.md)
- [NOT NULL on a field of a struct was ignored](nested-not-null-ignored.md)
- [A new leader cancelled its own query during a worker outage](new-leader-cancels-own-query.md)
- [Nodes of a deleted directory deleted a new cluster's files](nodes-of-deleted-directory.md)
- [A file whose name is not UTF-8 was skipped](non-utf8-file-name.md)
- [HAVING evaluated a nondeterministic function again](nondeterministic-alias.md)
- [NOT NULL was not Iceberg's required](not-null-is-not-required.md)
- [An untyped NULL divided by a decimal was a decimal](null-dividend-type.md)
- [observe() changed the rows of its action](observe-changes-rows.md)
- [Nodes of the previous release were accepted](old-release-not-refused.md)
- [A table's location became its only subdirectory](only-subdirectory.md)
- [An open result set kept a suspended job waiting](open-result-stalls-suspended-job.md)
- [Results that clients read slowly exhausted the coordinator's heap](open-results-exhaust-heap.md)
- [An expression in ORDER BY read the input column of an output name](order-by-output-name.md)
- [Orphan removal deleted other tables](orphan-removal-deletes-other-tables.md)
- [Eight stalled jobs stopped the planning of all outside tables](outage-blocks-planning.md)
- [Overlapping log segments made a coordinator delete its log](overlapping-segments.md)
- [Overlapping starts lost a pid](overlapping-starts.md)
- [Tasks on an overloaded host counted as long, and their CPU time was five times too high](overloaded-host-cpu-time.md)
- [A coordinator that a restore overlooked undid it](overlooked-coordinator-undoes-restore.md)
- [A dynamic overwrite duplicated the empty partition of version 0.1](overwrite-duplicates-empty-partition.md)
- [An overwrite inside a backup location deleted its files](overwrite-inside-backups.md)
- [Spark read an overwritten directory with its old columns](overwrite-keeps-parquet-summary.md)
- [An overwrite keeps the subdirectories of its partitions](overwrite-keeps-subdirectory.md)
- [An overwrite kept rows, or failed, because of `name=value` directories](overwrite-misjudges-directories.md)
- [An overwrite of streaming output hid its own rows](overwrite-streaming-output.md)
- [A test's writer got no core beside an endless query](overwrite-test-starved.md)
- [An overwrite deleted files behind a symbolic link](overwrite-through-link.md)
- [An erased first coordinator elects itself while it copies the log](partial-log-elects-itself.md)
- [A partial copy of the log refuses the only possible leader (open)](partial-log-refuses-its-peer.md)
- [PARTITION (column) on an ordinary column replaced the table](partition-clause-unchecked.md)
- [A PARTITION constant selected the wrong partition](partition-constant-conversion.md)
- [A run that writes thousands of partition directories took minutes to order](partition-directories-had-quadratic-edges.md)
- [A filter dropped a partition whose value had another type](partition-of-another-type-pruned.md)
- [Files were read twice or under another partition](partition-read-twice.md)
- [A declared column was NULL although its directory named the value](partitions-after-creation.md)
- [`RaftNodeTest.followerGetsOnlyTheAttachmentsThatItLacks` fails now and then](partly-restored-test-state.md)
- [A path pattern read part of a commit](pattern-reads-part-of-commit.md)
- [A pattern over partitions read part of a commit](pattern-spans-commit.md)
- [A paused worker delayed planning by 20 s](paused-worker-delays-planning.md)
- [A candidate reopened its log in the middle of an election](pending-vote-taken-for-failed.md)
- [Commits deleted a pinned metadata file](pinned-metadata-deleted.md)
- [PIVOT dropped IGNORE NULLS](pivot-ignore-nulls.md)
- [PIVOT grouped by the columns of WITHIN GROUP](pivot-within-group.md)
- [A Python function with a cache was refused as having state](python-cache-refused.md)
- [QUALIFY filtered rows before its later windows](qualify-conjuncts.md)
- [CREATE TABLE AS dropped the defaults of the columns that it copies](query-drops-defaults.md)
- [A query failed beside an overwrite of its directory](query-fails-beside-overwrite.md)
- [A query saw a later commit without an earlier one](query-mixes-table-states.md)
- [A run's query saw a later DROP or TRUNCATE](query-sees-later-writer.md)
- [The text of queued jobs exhausted every coordinator](queued-text-exhausts-heap.md)
- [(SELECT uuid()) had one value for all rows](random-scalar-subquery.md)
- [RANGE INTERVAL frames differed from Spark's at the end of a month](range-bound-moves-back.md)
- [A range join failed only after a worker was lost](range-join-error-depends-on-tasks.md)
- [A coordinator whose log write failed could deadlock](ratis-close-deadlock.md)
- [A write to a read-only catalog hung](read-only-catalog-hang.md)
- [`cluster down` failed on a read-only cluster directory](read-only-directory-prevents-stop.md)
- [Ordinary conditions locked more partitions than they read](read-ranges.md)
- [A reader was moved behind a later writer of its directory](reader-moved-behind-alias.md)
- [The rebase mode shifted Iceberg dates](rebase-shifts-iceberg-dates.md)
- [Text records that need little heap were refused](record-heap-overestimate.md)
- [MSCK REPAIR kept a report before the night's load](refresh-counts-as-writer.md)
- [REFRESH or RESET without its semicolon hid the next statement](refresh-hides-statement.md)
- [A refused repetition was taken as final](refusal-taken-as-final.md)
- [A refused worker of a backup took over when the original restarted](refused-backup-takes-over.md)
- [A refused coordinator kept the others from restarting](refused-coordinator-blocks-restart.md)
- [Valid names and keys of an aggregation were refused](refused-grouping-names.md)
- [A refused start left coordinators running](refused-start-leaves-coordinators.md)
- [Four differences in regular expressions](regex-differences.md)
- [An ordinary regular expression ended a worker](regex-state-cache.md)
- [A lost uncommitted entry blocked every election](rejoin-bound-blocks-election.md)
- [Relative locations named files in a node's directory](relative-location.md)
- [A partition's own location was neither locked by a drop nor ordered within its table](relocated-partitions-not-locked.md)
- [Spilling failed without end after a disk was mounted again](remounted-disk-breaks-spill.md)
- [The host of a removed first coordinator runs as a cluster of its own](removed-coordinator-rollback.md)
- [A rename with both names taken never ended](rename-with-both-names-taken.md)
- [A renamed CSV header emptied a table](renamed-csv-header.md)
- [A key of grouping sets was not recognized with reordered operands](reordered-grouping-key.md)
- [The repair read from a host that was avoided as slow](repair-reads-slow-host.md)
- [The repair repeated a failing source forever](repair-repeats-failing-source.md)
- [Each repaired copy of an old file caused another listing](repair-repeats-listings.md)
- [A repeated DROP hid the next table](repeated-drop.md)
- [Two timestamps shared one partition directory](repeated-hour-partition.md)
- [A replaced table's files and definition changed separately](replace-definition-not-atomic.md)
- [CREATE OR REPLACE emptied a directory that was not the table's](replace-deletes-foreign-files.md)
- [Replacing a version 1 table swapped partition values](replace-swaps-partitions.md)
- [REPLACE WHERE assigned struct fields by name](replace-where-struct-fields.md)
- [A replaced coordinator that missed a restore could still undo later commits](replaced-coordinator-misses-restore.md)
- [A new host inherited the drain of a removed one](replacement-host-stays-drained.md)
- [Concurrent large requests ended the coordinator](request-bodies-exhaust-heap.md)
- [Requests and periodic checks visited every job](requests-scanned-all-jobs.md)
- [The test of the page reserve raced with the spill writer](reserve-test-race.md)
- [A 256 MB worker exceeds its resident limit](resident-size-beside-wide-rows.md)
- [A leader that resigns for lack of workers is elected again](resigned-leader-reelected.md)
- [With one of three coordinators down, a restart of another stops the cluster](restart-needs-both-peers.md)
- [After a move to another disk, a queued `DROP` deleted the input of a failed job](restore-releases-later-writers.md)
- [A restore revived revoked tokens](restore-revives-tokens.md)
- [A restored cluster deleted its original's backups and Iceberg files](restored-cluster-deletes-shared-files.md)
- [A job that was queued in a backup committed again after the restore](restored-job-commits-twice.md)
- [A job of a restored backup deleted committed files of a REST catalog](restored-job-deletes-outside-files.md)
- [A restored job passed its deadline, or was taken for a new one](restored-job-is-guessed.md)
- [A restored `DELETE` and `INSERT` lost confirmed rows](restored-reload-loses-rows.md)
- [A result ended early after every worker had restarted](result-cut-after-worker-restart.md)
- [Names in finished jobs exhausted every coordinator](retained-names.md)
- [Parameters of finished runs exhausted every coordinator](retained-parameters.md)
- [Retiring a disk removed every copy of its files](retired-disk-holds-every-copy.md)
- [A retry lost rows or passed a failed statement](retry-identity.md)
- [A retry ordered its jobs as if a committed rename ran again](retry-repeats-definitions.md)
- [A retry repeated a commit whose outcome was unknown](retry-repeats-unknown-commit.md)
- [A retry ran a committed CACHE TABLE again](retry-stores-cache-again.md)
- [Rewrites failed a job on a value that it never read](rewrite-evaluates-unread-value.md)
- [A rollback reopened a fenced request](rollback-reopens-request.md)
- [rollback_to_timestamp restored another snapshot than Spark](rollback-to-timestamp.md)
- [Rows were compared column by column under ANY and ALL](row-any-comparison.md)
- [UPDATE and DELETE skipped rows](row-change-evaluated-twice.md)
- [Row changes missed two conflicts](row-change-misses-conflicts.md)
- [A run missed a view that was redefined while it was ordered](run-misses-concurrent-definition.md)
- [A long script could not fail over](running-script-expires.md)
- [A gateway's 404 counted as a deletion](s3-gateway-404.md)
- [A gateway's page counted as an S3 reply](s3-gateway-page.md)
- [An S3 location with a repeated slash read no rows](s3-repeated-slash.md)
- [Status 401 was retried as an outage](s3-status-401.md)
- [The test of a multipart export depended on load](s3-test-file-size.md)
- [A resumed script used two time zones](script-mixes-defaults.md)
- [Splitting a script took memory quadratic in its length](script-padding.md)
- [A script that was repeated after an upgrade committed twice](script-renumbered-by-upgrade.md)
- [A script's SET willow.queue was ignored](script-sets-queue.md)
- [Two calls of rand(7) in one row differed](seeded-calls-differ.md)
- [A semi join saw -0.0 as 0.0](semi-join-negative-zero.md)
- [A session gap of '1 day' was 24 hours](session-gap-days.md)
- [session_window beside ROLLUP did not merge sessions in subtotals](session-window-rollup.md)
- [One user's Spark Connect sessions closed another user's](sessions-of-one-user-closed-another.md)
- [Sharing a deep chain of CTEs changed the rows of other CTEs](shared-definition-changes-rows.md)
- [Workers on one file system each counted all of its free space](shared-free-space.md)
- [A cut result looked complete](short-result.md)
- [A single coordinator exited when its failed disk was unmounted](single-coordinator-exits-on-unmount.md)
- [A host from the time of a single coordinator forked the log](single-coordinator-rollback.md)
- [A single coordinator cannot recover a corrupt log entry](single-corrupt-log.md)
- [skewness and kurtosis of equal values were not NULL](skewness-of-equal-values.md)
- [uuid() before a sliding window() repeated its values](sliding-window-binding-order.md)
- [A slow copy on S3 restored a replaced file](slow-copy-restores-file.md)
- [Coordinators with slow disks elected no leader](slow-sync-prevents-election.md)
- [Small wrong results and refusals of single functions](small-function-results.md)
- [A snapshot of a small catalog did not fit the heap](snapshot-exceeds-heap.md)
- ["Cannot take a snapshot" was logged without a failure](snapshot-request-timed-out.md)
- [A snapshot's restore stalled the event loop and held two states](snapshot-restore-stalled-the-loop.md)
- [sort_array put a struct with -0.0 before one with 0.0](sort-array-negative-zero.md)
- [A LIMIT in sort_order deleted rows](sort-order-drops-rows.md)
- [A worker that started on a full disk could never spill](spill-budget-fixed-at-start.md)
- [A shuffle never finished while the workers were split in two](split-workers-stall-shuffle.md)
- [Calls of SQL functions differed from Spark](sql-function-arguments.md)
- [A directory stayed incomplete if a staged file was deleted after its commit record](staged-file-lost-after-record.md)
- [Staged writes changed main](staged-write-changes-main.md)
- [Rules of an earlier column applied to a new one](stale-column-rules.md)
- [An output that was copied back to its writer changed the strings of later outputs](stale-dictionary-copy.md)
- [A replaced Parquet file was pruned by its predecessor's statistics](stale-footer.md)
- [Readers committed stale rows](stale-readers.md)
- [A leader whose disk hung stopped the cluster](stalled-leader-log.md)
- [A node that root restarted was out of the service user's reach](start-by-another-user.md)
- [After an interrupted start, the next one was refused](start-without-pid-file.md)
- [A started copy of a host's directory lost files](started-copy-loses-files.md)
- [A function with state was not refused after `repartition`](stateful-function-after-repartition.md)
- [A stored view with decode changed its rows after the upgrade](stored-decode-view.md)
- [A strict date bound used the wrong time zone](strict-bound-time-zone.md)
- [A scan confused the struct field `u.id` with a column of that name](struct-field-or-dotted-column.md)
- [The supervisor spoiled a restore](supervisor-during-restore.md)
- [A failed request ended `cluster up --supervise`](supervisor-exits-after-failed-undrain.md)
- [The supervisor used outdated settings](supervisor-keeps-old-settings.md)
- [The supervisor leaked a port per restart](supervisor-leaks-ports.md)
- [The supervisor undid `cluster down` and `stop-node`](supervisor-undoes-stop.md)
- [Jobs that each fit the disks deadlocked](suspended-jobs-keep-files.md)
- [A table above a backup read all managed tables](table-above-backup.md)
- [A reader of `sales.history` depended on a table `sales`](table-named-like-metadata.md)
- [One job's task outputs exhausted a worker's heap](task-outputs-heap.md)
- [A temporary view lost or swapped columns](temporary-view-columns.md)
- [A name resolved to the wrong one of a temporary view and a table](temporary-view-names.md)
- [Two tests depended on earlier tests and on a probe's timing](tests-depend-on-order.md)
- [Text records ended a worker](text-record-heap.md)
- [A fallback plan numbered tied rows differently](ties-depend-on-plan.md)
- [The copies of a limit or window broke ties differently](ties-in-copies.md)
- [The calls of one window used different orders of tied rows](ties-within-window.md)
- [Time travel failed after a partition column's type was replaced](time-travel-partition-type.md)
- [to_csv differs from Spark for a single NULL and for ten legacy dates](to-csv-unusual-fields.md)
- [A transfer of the leadership fails in the successor's first 1.5 s](transfer-during-head-start.md)
- [A worker could read a truncated `kernels.compile-commands`](truncated-compile-commands.md)
- [DROPMALFORMED kept the first elements of a truncated array](truncated-json-array.md)
- [A truncated S3 listing without a token started again](truncated-listing-without-token.md)
- [Two spellings of one key in grouping sets lost their label](two-spellings-of-a-key.md)
- [A commit that could not be applied blocked its table forever](unappliable-directory-commit.md)
- [A new host inherited a drain if its worker had sent no heartbeat yet](undrain-before-heartbeat.md)
- [DROP was unfenced if the catalog refused renames](unfenced-drop.md)
- [Unfinished jobs took the cluster's new SQL defaults](unfinished-job-takes-new-defaults.md)
- [A join after a UNION lost rows](union-distribution.md)
- [A target without a value causes false dependency cycles](unknown-target-false-cycle.md)
- [An unmounted disk was reported as healthy](unmounted-disk-at-start.md)
- [Two scans of one job saw different files](unpinned-listing.md)
- [Committed files were invisible to their own table](unreadable-committed-files.md)
- [A column that only unsampled Parquet files had was dropped](unsampled-column-dropped.md)
- [The log was purged before a received snapshot was synced](unsynced-received-snapshot.md)
- [Only the first queue got the cores that another left](unused-queue-share.md)
- [UPDATE and MERGE copy their condition for each assigned column](update-copies-condition.md)
- [An UPDATE undid a concurrent equality delete](update-undoes-equality-delete.md)
- [Jobs that an earlier release left unfinished committed other rows after an upgrade](upgrade-changes-queued-jobs.md)
- [An upgrade in place ran classes of the earlier release](upgrade-keeps-old-classes.md)
- [A name with upper-case letters selected another table](upper-case-name-selects-other-table.md)
- [USE of a catalog was ignored](use-catalog-ignored.md)
- [UTF-32 text was read as UTF-16](utf32-text.md)
- [Values after the sample were changed or dropped](value-after-sample.md)
- [SET TIME ZONE changed the value of an earlier variable](variable-time-zone.md)
- [A view of version 0.1 changed its rows again in a second upgrade](view-changes-twice.md)
- [A view ignored its reader's timeParserPolicy](view-ignores-reader-settings.md)
- [A view over a join swapped columns after ALTER COLUMN FIRST](view-with-repeated-names.md)
- [A waiting coordinator wrote its abandoned epoch to the workers' disks](waiting-coordinator-marks-disks.md)
- [The watchdog missed a task that polled beside working ones](watchdog-misses-polling-task.md)
- [The web UI and the status mislead the operator](web-ui-false-figures.md)
- [Appends to more than 512 partitions were never compacted](wide-appends-never-compacted.md)
- [to_csv of a wide struct exhausted the heap](wide-to-csv.md)
- [Two max_by calls over one window chose different rows](window-max-by-rows.md)
- [Two spellings of one sliding window multiplied the rows twice](window-spellings.md)
- [A zstd file that ended just after a frame lost the rest](zstd-partial-magic.md)
