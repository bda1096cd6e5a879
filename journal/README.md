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
- [Five nights, timed by one command](night-suite.md)
- [An experiment for twice the work on a machine](density-experiment.md)
- [A shorter test run that does not depend on load](test-lanes.md)
- [Splitting the flat packages and the coordinator](package-layout.md)
- [The five nights over time](five-nights.md)
- [Where the time goes on 400 hosts](where-the-time-goes.md)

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
- [Packing large tasks](large-task-packing.md)
- [Equal stages of several jobs](shared-stages.md)
- [Rewrites and loops that move fewer rows](fewer-rows.md)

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
- [CACHE TABLE stores its rows](cache-table.md)
- [One dialect, and a migration for older SQL](semantics-migration.md)
- [No function handles yet](function-handles.md); superseded by [user-functions](user-functions.md)
- [Running a Spark site's job files](job-files.md)
- [Plans that read and shuffle less](subplan-fusion.md)
- [User functions](user-functions.md)
- [Spark Connect](spark-connect.md)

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
- [Decoding only the rows that survive](selective-decoding.md)
- [Repeated arguments and shared subexpressions](repeated-arguments.md)
- [Distinct counts and pivots](distinct-counts-and-pivots.md)
- [Where sorts and windows spent their time](sort-and-window-costs.md)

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
- [Fewer passes in the exchange](columnar-exchange.md)
- [Reading a spilled shuffle in long pieces](shuffle-read-ahead.md)
- [Runs of 60,000 jobs](large-runs.md)
- [Racks and scaling on real hosts](racks-on-real-hosts.md)
- [Placement on hundreds of hosts](placement.md)
- [The coordinators' CPU per job](coordinator-cpu.md)
- [What the coordinators pay once per job](job-cost.md)
- [The coordinators' CPU time per task](task-cost.md)
- [A night of many small jobs on 25 hosts](many-small-jobs.md)
- [The workers' CPU time in a night of small jobs](worker-cpu.md)
- [Shuffles that stay on a host](shuffle-locality.md)
- [Hosts that are slow but alive](slow-links.md)
- [Large jobs on overloaded hosts](overloaded-hosts.md)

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
- [Feature level 9](feature-level-9.md)
- [HDFS and the registry of file systems](hdfs.md)
- [Commits and names in a Hive Metastore](hive-metastore.md)
- [ORC and Avro within the pool](orc-and-avro.md)
- [Three copies at the commit](three-copies.md)
- [The catalog off the heap](catalog-store.md)
- [Repair and block reports on hundreds of hosts](repair-and-block-reports.md)
- [Racks](racks.md)
- [Online backups](online-backups.md)

## Faults and clients

- [Fault testing on real processes](fault-testing.md)
- [The audit after phases and shuffle copies](fault-audit.md)
- [Two-hour soaks](soak.md)
- [The cost of a fault](recovery-cost.md)
- [Raft with old and erased disks](raft-rejoin.md)
- [Results and exports under faults](result-recovery.md); its exports are superseded by [directory-commit](directory-commit.md)
- [Idempotency keys and retries](idempotency.md)
- [Client latency and streaming](clients.md)
- [Feature levels](feature-levels.md)
- [Large submissions and the event loop](submission-off-the-event-loop.md)
- [What one lost worker repeats](recomputation.md)
- [Changing the coordinators](coordinator-membership.md)
- [Users and privileges](access-control.md)
- [Job metrics and lineage events](monitoring.md)

## Bugs

[The index of bugs](bugs/README.md) has one entry for each, open or fixed.
