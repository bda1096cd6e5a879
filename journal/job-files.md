# Running a Spark site's job files

## Problem

Of 395 public production job files, 127 could be judged and 44 ran unchanged. Another 44 bound, but `--param` refused their values. 34 more used
`DROP PARTITION (day < x)`. `run DIR` omitted `.hql` files and reported success. A user could learn what works only by running a night.

## Parameters and variables

| Option | Result |
|---|---|
| Let `--param` substitute any text, as Spark does | A value could add syntax. Rejected; `--define` does this for those who ask for it |
| Turn `'a${v}b'` into `'a' :v 'b'` | A stored view has no parameters. Rejected |
| Quote the value for the token that encloses the reference | Chosen. Special characters become `\uXXXX`; in a raw literal, adjacent literals |

The first design quoted the value in `SET copy='${v}'` too. A later `'${copy}'` would then have put it outside the quotes. So a copied value stays a
reference until it reaches a statement. `$` and `{` are escaped because a stored view's text is substituted again.

Variables travel among a run's parameters under a prefix, so fingerprints, retries and the stored format needed no change.

## DROP PARTITION on a directory table

In Spark 4.1.2 the files stay, and return with `ADD PARTITION`, `MSCK REPAIR` or an `INSERT INTO` the partition (checked with `spark-sql`).
Willow finds partitions by listing, so it must remember the dropped ones.

| Option | Result |
|---|---|
| Delete or move the files | Loses or disturbs external data. Rejected |
| A marker file in each partition | Atomic with a write, but needs write permission and changes the user's directories. Rejected |
| Hide a partition until its files change | One-second times on S3 hide a quick rewrite, and a cleaner's partial deletion shows the rest. Rejected |
| List the paths in the definition | Chosen. At most 20,000; each drop forgets those whose files are gone |

A write restores its partitions by a record swap after its directory commit, and its intent names them for recovery. Between the two steps, a query sees
the job's other partitions but not yet the restored ones. Jobs wait for the writer.

`ADD PARTITION` and `MSCK REPAIR` had no effect, and now are jobs. As plain writers they would put two files on a cycle if both start with `MSCK REPAIR` of a
shared input and one feeds the other. So one whose file later reads the table is ordered as a reader.

## Databases

A read lock on the database for every job was the textbook design. But thousands of files start with the same `CREATE DATABASE IF NOT EXISTS`, and as writers
those would have serialized the night. Expanding `CASCADE` into `DROP TABLE` jobs would have changed the numbering on which a repeated request depends.
So a creation is an idempotent job that conflicts only with a drop, and a drop is one job that conflicts with every name in its database.
Creating an existing database and dropping a missing one still succeed, because scripts for the previous release do both.

## check

Preparing each job and discarding its transaction would be exact, but beginning a directory write can apply a pending commit. So `check` only plans, against
an overlay of the catalog, and shares `DefinitionRules` with real jobs. It uses the run's own ordering. Jobs of equal depth are planned on up to 8 threads.

6,001 generated files, each with a temporary view and a `CREATE TABLE AS` that joins two earlier outputs, took 10.7 s and 10.3 s from the command line,
on 32 cores with a load average of 77.

### On wikimedia/analytics-refinery

The 348 files of `hql/` were checked on an empty cluster with ANSI off. Each got the values of its usage comment as `SET` statements, locations were remapped to a
local directory, and the files named `create*` came first. Without any values, 2 files are ready.

| Step | Ready | Blocked | Skipped |
|---|---|---|---|
| First version | 93 | 148 | 107 |
| No hidden writers, `ADD JAR` without effect, one more location remapped | 137 | 156 | 55 |

The first version kept a run's assumption that a file with an unknown target writes every table. One file without a value then skipped 93 others, and 15 were
reported on false cycles. It also blamed 4 files for the freed cache of a statement that had itself failed, and called `ADD JAR` "MANAGE RESOURCE".

The 137 ready files were then run: 154 of 154 jobs committed, on empty tables. A run of all files had shown one rule that the check lacked, an Iceberg table
without a location, which it now has. Of the 156 blocked files, 60 define Avro tables, which Willow could not read at that commit; 58 name a table that the
check did not find; 14 need a Java function class; 13 read a missing input file; 7 lack a value; and 4 have an error of their own,
such as a missing comma or column.

Of 23 generated variants of one script (encodings, line ends, injected text), 13 gave the same rows. The other 10 were no longer valid SQL or were empty, and got a
syntax error with its position.
