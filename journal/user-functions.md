# User functions

**Problem.** Real nights call Hive classes and Python functions, and such code is what gets Spark's containers killed. It must run here without
weakening P1 (bounded memory) or P2 (the rows of an uninterrupted run), and without slowing the built-in expressions.

## In the plan

| Option | Outcome |
|---|---|
| A kernel in the expression evaluator | Rejected. It would serve lambdas and join conditions too, but a wait inside a scan's or a join's predicate is no safe point. The evaluator also folds constants and caches by dictionary entry, which is wrong for a nondeterministic call |
| A new variant of `Expression` | Rejected: every rule of the optimizer would have to know it |
| An opaque call until `StageBuilder`, then a node of its own | Chosen. Calls under `CASE`, `AND`, `OR` and `coalesce` get a guard column, because functions rely on `IF(x IS NULL, ...)` |

A `GenericUDTF` returns an array of structs for each row, which the existing `Explode` unnests. That needs no second operator, but rules out rows in `close()`.

A persistent function is stored as a view named `db.f()`. A record of its own would have needed a second copy of the rules for ordering, snapshots,
`DROP DATABASE` and `check`. The price is a list of the built-in names, since a job's inputs are derived without the catalog. A name that is missing from it costs one useless lock.

## Nondeterminism

| Option | Outcome |
|---|---|
| Only run the readers again after a loss | Not enough: the optimizer copies expressions into filters, and subtrees into key filters |
| A hidden table, as for `CACHE TABLE` | Rejected: a second job and a replicated write for each call |
| Cut the plan above the call, and scan the shuffle like a table | Chosen, together with running the readers again. No rule can look into a scan |

A new driver adopts no output of a reader, since it cannot tell which evaluation that has read. Such a stage is neither freed early, nor run in passes, nor pushed.

Without the second run of the readers, `FunctionFaultTest` gets two different sums of one CTE after the loss of a worker.

Two mistakes that tests found. A call without columns was taken for a constant by `GROUP BY`, and evaluated again above the aggregation. And a join key
stayed in the filter above the join, so that it ran over a cross product: 111 s for 20,000 rows.

## State across rows

The known issue said that a replaced process resets a rank function's counter. The cause was larger: the planner removes a subquery's sort, so such a function
got unordered rows in every run. Repeating the task instead of the batch would have fixed nothing.

| Option | Outcome |
|---|---|
| Keep the order: one task for each `DISTRIBUTE BY` partition, no row evaluated twice, and a new task after each replacement | Not built. It needs a physical order that no optimizer rule and no split of a hot key may disturb, and it would slow every stateless call over a sorted subquery |
| Compare two instances on different row orders | Rejected. On unordered rows a dense rank is 1 in every order, so the comparison passes |
| Refuse a function that may have state, only where the query orders its input | Chosen. Java classes are judged by their fields. A Python closure often holds a lookup table, so there the pickle is compared before and after calls |

A reused result object cannot be told from a running total by its declaration, so the first version refused most ordinary Hive functions over a sorted subquery.
The runner now reads the bytecode with ASM. A field is a buffer if no path of any method reads it before a reset. Two simpler rules were rejected:
accepting every `Writable` misses `total.set(total.get() + x)`, and accepting one that is only set and returned misses a function that fills forward
the last non-null value. The analysis stays within one method, so a buffer that a helper fills, an array that is forwarded and a `SimpleDateFormat` still need
`willow.function.stateless`. Of 223 function classes in Hive 2.3.10, 111 are accepted.

### State outside the function

This was listed as having no possible fix. Much of it had one: `StaticState` follows a Java function's calls into the classes of its own package prefix and looks for a change of a static field or a
singleton, and the Python runner compares the variables of the user's modules around a batch. Libraries are left out, since `re`, Joda and Jackson all have caches that change no result.

| Option for the rest | Outcome |
|---|---|
| Refuse every function over arranged rows | Rejected: `orderBy(...).withColumn(udf)` is an ordinary program |
| Evaluate some rows twice, and compare | Rejected: it misses a function that fills forward, and refuses one that reads a clock |
| Honor the partitions and the order for every function | Not built, see below |

What remains is state of the whole process, which outlives a partition. For that, Spark has no one answer to match. With `repartition(4, "key").sortWithinPartitions` in Spark 4.1.2, five runs of
one query whose counter was an attribute of a library module summed to 445, 1,195, 2,045, 2,795 and 3,645, because Python workers are reused. A rank that resets at each new key, over one key, gave 15, 15, 40, 65 and 90.
In a JVM, the concurrent tasks of an executor also share each static field.

Honoring the order would therefore help only a function that hides its state in a library *and* resets it reliably. It needs a barrier in the optimizer, a sort for every stateless call over a sorted input, and a
process that the memory pool cannot discard between two batches. No check can replace it completely, since whether a result depends on earlier calls is undecidable.

## Time zone

A child first ran in the session's zone. Spark 4.1.2 with a session in Tokyo on a UTC host gave a row function times that were nine hours earlier,
because its processes keep the host's zone and only pandas converts. A child now has the cluster's `host-time-zone`, unless it runs pandas.

## Memory

A grant alone does not make room, because unpinned pages fill whatever is not pinned. So a child's memory is a page whose span goes back to the kernel.
For idle children a shared reservation was rejected: it and the next task's minimum would count the same process twice, which a 256 MB worker cannot afford.
A discardable page counts for nobody and is dropped first. Dropping it kills the child and calls `process_mrelease`, which frees the memory
before the pool reuses it, without waiting for a thread.

`RLIMIT_DATA` is set relative to the size after start-up, since pandas reserves about twice what it touches. A sampler covers mapped files and earlier reservations.
A limit creates a new way to get wrong rows: `except Exception: return None` hides a `MemoryError`. The JVM therefore has `ExitOnOutOfMemoryError`, and Python a
`sys.monitoring` callback, which is why it must be 3.12.

Hive's method resolver registers all of Hive's functions: 0.6 s and 21 MB more per JVM (49 to 70 MB). The runner asks it only when overloads must be ranked.

Wrong guess: that a hung task is harmless once it gives up its core. The worker then started more tasks of the same stage, which hung too, and a small job waited
33 s until their timeout. A stage with user code now runs one task per core of the cluster, and that job ends in a few seconds. Several hung jobs can still fill a worker.

## Isolation

| Option | Outcome |
|---|---|
| Another user id, or namespaces | Rejected: they need privileges that many hosts deny |
| Restrict a thread of the node, and spawn from it | Rejected: threads inherit the restriction, and the JDK starts its reaper thread from that one, which could start a carrier thread |
| The runner restricts itself | Rejected for the JVM: its finalizer thread would stay unrestricted |
| A small JVM applies Landlock and seccomp, and executes the runner | Chosen. It adds one JVM start to each child |

## Speed

`bench/speed/user_functions.py`: 40 jobs over 4 million rows with Zipf keys, half with Hive's classes and half with Python functions. Both engines had 4 cores
of a machine with a load of 60 to 100, and 6 GB. Spark 4.1.2 ran as `local[4]`. All outputs had equal checksums.

| Engine, in alternating runs | First night, with all start-ups | Second night |
|---|---|---|
| Willow | 42.8, 41.1 s | 19.9, 23.1 s |
| Spark; the second run with Arrow for row functions | 62.2, 69.1, 69.8 s | 42.8, 46.7, 47.9 s |

The target of twice Spark's jobs per hour is about met once the processes are warm, and missed in the first night. The functions' own code costs both engines the same.

Skipping repeated arguments was measured only together with the limit on tasks. Before both, one run took 44.3 and 22.9 s, so the gain is within the noise here. Many random functions are deterministic only by
default, so it started only after 256 repeated arguments had given equal results. That still changed the rows of a function that is random for rare arguments,
so it was removed; b3112382 has it.

In a first night, of 93 CPU seconds the seven child JVMs took 43, the worker 22, the coordinator with its children 17, and Python 11. Each child compiles Hive's classes
by itself. Untried: an ahead-of-time cache for the runner, fewer children than admitted tasks, a cache of results across batches, and larger batches for pandas.

## Faults

`bench/faults/run_connect.py` wrote 252 versions through three Connect sessions under 18 kills, freezes and restarts, and each read matched.
The largest worker of 512 MiB had 447 MiB with its children. Killing children four times a second then failed a job within 11 kills:
a new child that died counted as a crash of its function. Exit status 137 now counts as a lack of memory, since that is also how the kernel ends a process.
The same run then passed all 120 kills.

Beside functions that leak, grow, exit, hang or fill their directory, 60 nightly jobs at scale 0.03 gave equal tables twice, and a worker of 768 MiB
peaked at 594 MiB. On a busy machine one night took 12 s and one 50 s, against 11 s alone; the hanging functions had a timeout of 15 s.
A limit per file (`RLIMIT_FSIZE`) was rejected for temporary files: a function can catch its error, and it does not bound their sum.
